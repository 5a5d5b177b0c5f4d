# Overloaded disks read flat out, and clients got nothing

Found by an independent test of the origin, by a model. It is fixed only in part.

## How it showed

Three disks of 20 MB/s were asked for half as much again, by clients that go on to the next node after 2 s. Those got none of the 600 chunks that the disks read. With ad3c5b3 they got 117. Beside a hung disk, a node had 3,500 threads in reads.

## Cause

A read gave up its turn when its client left, though the disk went on with it. So the gate bounded nothing, and each read slowed the next.

The gate also allows the same queue whatever a turn takes. Here that was 1.2 s, so most reads end after their clients have left.

## Fix

A disk's read keeps its turn until it ends, or has hung. Clients then got 135 of 600, and 54 of the last 100.

## What is left

The queue. We counted the callers inside the gate as part of it. Clients got 289 of 600, still under half, and it would have changed the shedding at access points and in the leader, so we left it out.
Shortening each wait by the length of a turn was not tried: after a stall, a gate could then refuse every burst and never learn its pace again.

## Test

`TestAReadKeepsItsTurnWhenItsClientLeavesTheDiskAtWork` in internal/origin. `TestKnownIssueLongTurnsEndAfterTheirCallersHaveLeft` in internal/wire shows what is left.

## Cost

Hung reads can hold all of a node's turns for 10 s. It sheds reads meanwhile, and clients go to the next node.
