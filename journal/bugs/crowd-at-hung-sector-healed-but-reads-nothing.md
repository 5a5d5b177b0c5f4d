# After a crowd at one hung sector, a node read nothing and said HEALED

Found by an independent test of the origin, by a model. No release had it.

## How it showed

One sector hung, and 20 clients asked for its chunk within half a second. The chunk was mended and the node said `HEALED`, but it began no further read. Once the only other copy of a title had been replaced, the peers answered 404, and logged that no node had it.

## Cause

A disk is given no more reads once 16 hang. Those were counted by request, so one sector could pass for a whole disk. `HEALED` didn't ask whether reads were still begun. And a node that was asked for a copy which it could not read sent nothing, as if it had none.

## Fix

Hung reads are counted by copy, and a copy with one is not read again. A node that begins no more reads is not `HEALED`. A node that sends nothing because it can't read answers 503, so "no node has it" needs every node's own word.

## Test

`TestACrowdAtOneHungSectorLeavesTheRestReadable` in internal/blob, `TestAPeerThatCannotReadIsNotTakenToHaveNoCopy` in internal/origin/replica, and `TestANodeThatBeginsNoMoreReadsIsNotHealed` in internal/origin. The last one first had a single node, and passed without the fix, since nothing mended its copies.

## Cost

A lock and a look in a map for each read.

## A failure on a busy machine

`TestANodeThatBeginsNoMoreReadsIsNotHealed` failed once, with `HEALED` just after the sixteenth read had hung, and not in 72 further runs on two cores. Reading showed two gaps, and both are closed: a hung read was counted only after its caller had been told, and `HEALED` looked at the count only before it waited for the keeper. Neither was shown to be the cause.

The test's own fault can end by itself. Its reads hang in the `open` of a pipe, and it then puts the pack back. A signal restarts each `open`, which finds the pack.
On real processes, a node with 10 such calls hung was not `HEALED`, though one of c202f09c was. After a stop and a continue it had none, said `HEALED`, and gave all 16 chunks with its peers killed.
So that answer is true. The test has a process of its own, which other tests' signals don't reach.
