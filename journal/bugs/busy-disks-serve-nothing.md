# Overloaded disks read flat out, and clients got nothing

Found by an independent test of the origin, by a model.

## How it showed

Three disks of 20 MB/s were asked for half as much again, by clients that go on to the next node after 2 s. Those got none of the 600 chunks that the disks read. With ad3c5b3 they got 117. Beside a hung disk, a node had 3,500 threads in reads.

## Cause

A read gave up its turn when its client left, though the disk went on with it. So the gate bounded nothing, and each read slowed the next.

The gate also allows the same queue whatever a turn takes. Here that was 1.2 s, so most reads end after their clients have left.

## Fix

A disk's read keeps its turn until it ends, or has hung. Clients then got 135 of 600, and 54 of the last 100.

The queue was the rest. In a model with turns of 1.3 s and three times as many callers as they can serve:

| rule | turns that served their caller |
| --- | --- |
| The turn counts as part of the wait while the gate is shedding, and is worked out from the queue's pace | 597 of 1,000. A short queue shows too quick a pace |
| The same, with turns timed | 836. Chosen |

Only a node's reads use that rule. An earlier try counted the callers inside as part of the queue at every gate, and gave real clients 289 of 600. The fear was that a gate would refuse every burst after a stall, and never learn its pace again. So one caller may always wait, and the rule lapses 1.5 s after the last refusal.

## Test

`TestAReadKeepsItsTurnWhenItsClientLeavesTheDiskAtWork` in internal/keep/origin, and `TestLongTurnsEndBeforeTheirCallersHaveLeft` in internal/api/wire.

## Cost

Hung reads can hold all of a node's turns for 10 s. It sheds reads meanwhile, and clients go to the next node.
