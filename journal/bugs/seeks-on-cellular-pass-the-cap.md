# Frequent seeks on cellular pass the cap

Found by an independent test of the tablet, on the real programs. It is open, and c202f09c has it too.

## How it showed

A player sought about every 2 s, on a link of 12 Mbps with a queue of 1 MB. Under a cap of 80 MB, 86 MB came down the link, which is beyond the margin of 5%. Played in order, the film took 80.1 MB.

## Cause

The tablet counts what it reads. A seek closes the connection of the chunk that was being read ahead, and what is in the socket or in the network's queue is never read.

## What is left

No fix has been tried. What is in the socket could be counted at the close, but not what comes after it. To read each dropped chunk to its end would spend more, and a small receive window would slow every download.

## Test

`TestKnownIssueBytesThatADroppedDownloadLeavesUnreadAreNotCounted` in tablet.
