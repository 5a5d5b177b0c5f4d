# Joined exports swapped their columns

Found by an independent test of the operator's tools.

## How it showed

Two lists of sites were joined, and the second had its backhaul before its disk. `aps add --list` registered 200 GB and 20 Mbps as 20 GB and 200 Mbps, with exit code 0.

## Cause

The second header was dropped as one of a few odd rows, and the rows under it were read by the first.

## Fix

A row that would be dropped is first tried as a header. If it names every required column, and any wanted one has another place or unit, the table is refused.

## The first fix refused too much, and too little

An independent test of it joined an export that lacked the last, optional column, and one with no last line end. Both were refused for a false cause. A swap still passed in a header that was glued to a row, and among columns of free text.

Now a column that is left off the end has not moved. A row of nothing but the first header's headings is tried as a header in every table. The very same header is cut off a row that it is glued to, and any other there is refused.

## Cost

Each row's first cell is compared with the headings, which was not timed. A second header with a new heading is still not noticed where it passes for a row, as among columns of free text.

## Test

`TestAJoinedExportWithOtherColumnsIsNotReadByTheFirstHeader`.
`TestJoinedExportsAreReadWholeOrRefused` shows the first fix's faults.
