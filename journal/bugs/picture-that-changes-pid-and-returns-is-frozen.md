# A picture that changed its PID and returned was frozen

Found by an independent test of the latest fixes, by a model.

## How it showed, and why

A broadcast's picture moved to another PID at 4 s and back at 26 s. It was published, and stood still for 22 s.
Only each stream's first and last packets were compared, so a stream that lay in a pause of the kept one was missed.

## Fix

Each stream is listed as runs of packets, with pauses of over 1 s between them. The file is refused if a stream that is left out is never on the air together with the kept one.
A stream all of whose packets stand alone, as slides do, counts as one run.

## Test

`TestAStreamThatLeavesItsPIDAndReturnsIsRefused` in internal/publish/cut.

## Cost

None in time. A move of under 1 s, or with an overlap, passed until [a later fix](brief-or-overlapping-move-of-pid.md).
