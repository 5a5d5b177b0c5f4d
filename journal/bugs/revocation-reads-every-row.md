# A revocation cost more with each one before it

Found by a test of the origin past its capacity.

## How it showed

One took 2.3 ms at first, and 6 ms after 30,000.

## Cause

To sign the changes since a revision, a node read every row of the list's tables.

## Fix

Each of those tables keeps its last 4,096 writes in order. Only a device that is further behind has all rows read.

`BenchmarkRevocation` takes turns at two lone nodes, 5,000 times. These are three runs of each version, side by side on a machine with several times more work than cores, in ms:

| | from the first | after 60,000 | ratio |
| --- | --- | --- | --- |
| release 6 | 11.7, 4.4, 4.0 | 37.8, 8.3, 7.2 | 3.2, 1.9, 1.8 |
| now | 9.0, 4.4, 3.5 | 11.6, 4.7, 3.8 | 1.29, 1.09, 1.09 |

Its first form timed one node before and after the 60,000. That gave 1.06, 1.4 and 2.2 for the new code, as the machine's load changed in between.

## Test

`TestRecentWritesGiveWhatAReadingOfAllRowsWould` in internal/keep/origin/catalogue.

## Cost

About 100 kB for each of four tables, and the names.
