# The page blamed the connection for a full disk

Found by an independent test of the clients, by a model.

## How it showed

`page-blames-the-connection-for-a-full-disk`: with room for a view but not for a chunk, the page said that the connection was slow, and `/readyz` gave 200.

## Cause

The page showed only the cause of a view that could not begin, and `/readyz` knew only of that failure.

## Fix

A wait is explained by the cause of the last chunk that was refused, and the page goes on trying. `/readyz` fails while the disk has no room for a chunk, or the meter can't be saved.

## Test

`TestADiskWithNoRoomForAChunkIsNotBlamedOnTheConnection` in tablet.

## Cost

None.
