# Sites served a purged film whenever the origin was slow

A recorded run under faults found it. A pass from before a purge got the film on each new connection, if the origin took over 60 ms to say no. A connection that had been cleared went on for 10 minutes.
An independent fault test then found that a node whose clock was 30 s behind dated the purge before the pass, so its sites did not even ask. Another found that a site with no stream, as one that a restored origin doesn't know, heard of no purge at all.

All had one cause: a site knew when the last purge was, and not what it took. [It now knows the versions](../purge-ledger.md), from its stream or from the call that stands in for one.

`TestASiteThatHasHeardOfAPurgeHonoursNoPassWithoutTheOrigin` and its neighbours in internal/offer/ap show it, and `TestASiteOfTheLastReleaseHearsOfAPurgeWithOrWithoutAStream` in internal/rollout/fleet. Since then, [a site doubts no pass](../sites-and-the-list.md#no-pass-is-doubted).
