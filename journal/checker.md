# The checker

## The problem

The promises are about several processes at once: a tablet saw an offer, and an access point must have
held the chunk. Processes are killed in mid-write, and their clocks differ.

## Choices

**A rule for each promise, not a linearizability search.** Only the pointer to the active placement is
a register, and etcd keeps that. The rest are facts of the form "this came before that", which one pass
in order of time can judge. An event from another process waits for the slack before it is judged.

**Every event is written at once.** With a buffer, a kill loses a `stored` event while the tablet's
`offered` survives, which is a false violation. So each event is one write, and the reader accepts a torn
line only where a run ends.

**The whole placement is in the history.** The cheap way is to compare the digests that the leader and
the access points record. That trusts both about what a share holds. With the placement, the checker
tests each "verified" against the copies that were stored, and each offer against the share.

**Counts of checks are reported.** The city simulator has no bytes, so its `violations: 0` says nothing
about right bytes. `roadside check` prints "not tested by this history" for such a promise.

## Planted bugs

Switches in the product were ruled out. Hooks in the fault simulation's own models were the next idea,
but a bug in a model of a tablet shows nothing about the tablet. So each bug is a one-line edit to the
real source, built through `go test -overlay`.

One was not caught at first: a leader that calls a shortfall repaired. The checker's rule was right, but
the schedules hardly reached it. In 100 of them a repair ran to its end twice, because nearly every loss
ended within the grace period. A kind of fault that outlasts it raised that to 23 times in 40 schedules.
The schedule test now fails if any of a list of paths was never taken.
