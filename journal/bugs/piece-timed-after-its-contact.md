# A chunk's first bytes were timed after their contact

Found by the independent referee, which refused three rows of [the drill of 12,000](../worst-evening.md#the-second-12000).

## How it showed

Three pieces lay outside their contacts. The one that the referee showed had 16 bytes.

## Cause

The size gave it away. A tablet waits for a chunk with a buffer of 16 bytes, allocates the real one when those have come, and only then read the clock for them.
A drill's link passes no byte after its contact, and ends 20 ms early. But an allocation can wait for the garbage collector, in a process with 2,300 tablets and 4 GB.
So the bytes were in time, and their record was late. That run's records are gone, so the other two rows could not be looked at.

## Fix

Bytes are timed as they leave the link, before any buffer. A process that stands still between that read and the clock can still give such a row.
I did not clamp the times to the contact, since the referee could then no longer catch a link that leaks.

## Test

`TestAChunksFirstBytesAreTimedAsTheyCome` gave a late piece of 16 bytes before the fix.

## Cost

Two small allocations more for each chunk.
