# A node that knew too few clocks misjudged passes and dates

Found by an independent test of [the median of clocks](one-wrong-clock-opens-a-title.md), by a model.

## How it showed

- One voter was down, and another restarted two days slow. It gave a withdrawn film to a pass of two days ago, and dated new passes so that they were void.
- A serving node had only one voter in `--peers`, whose clock was a day fast. It played an embargoed film.

## Cause

In a tie, all but dates went by the node's own clock. A serving node took its `--peers` for all the voters.

## Fix

Each voter is also asked for its median, of the clocks that it has read itself. A peer that stayed running still knows the absent one's, and so settles the tie. A serving node always takes a voter's median.

If nobody can settle it, a pass is dated by the earlier clock and judged by the later. One on which they differ gets 503 and not 404. To refuse every look-up would turn one wrong clock and one dead node into an outage.

The tester broke my first form twice. It dropped the clock of an older peer that gives no median, and a serving node took the clock of a voter that had just started alone. That clock now counts, and a serving node with no settled median sets its own against it.

## Cost

In such a tie, a view may end at its title's withdrawal, and sites ask the origin about passes. Each reading takes a second request. In three runs in turn with 15b209ea on an overloaded machine, a chunk took 188 to 338 µs against 170 to 320.

## What is left

Take a pass dated noon by the absent voter, and two nodes that have restarted since, whose clocks say a minute past noon, and two days later. Either may be right, and they have seen the same in both cases.
The pass is a minute old in one and has ended in the other, so any answer is wrong in one of them. We keep what must be withheld.

A pass that is signed during the tie could carry both dates. But once the clocks are set right no judge knows which was true, so it would live twice.
Its signer's uptime would tell, until that node restarts, but each access point would have to follow every node's. That was not built.

## Test

clock_internal_test.go in internal/keep/origin.
