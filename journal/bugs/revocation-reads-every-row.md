# A revocation cost more with each one before it

Found by a test of the origin past its capacity.

## How it showed

One took 2.3 ms at first, and 6 ms after 30,000.

## Cause

To sign the changes since a revision, a node read every row of the list's tables.

## Fix

Each of those tables keeps its last 4,096 writes in order. Only a device that is further behind has all rows read.

`BenchmarkRevocation`, on a lone node of a shared machine, in ms. Each pair of figures is one run, and the two versions ran side by side:

FIGURES

## Test

`TestRecentWritesGiveWhatAReadingOfAllRowsWould` in internal/keep/origin/catalogue.

## Cost

About 100 kB for each of four tables, and the names.
