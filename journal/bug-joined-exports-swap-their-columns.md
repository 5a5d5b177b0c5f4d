# Joined exports swapped their columns

Found by an independent test of the operator's tools.

## How it showed

Two lists of sites were joined, and the second had its backhaul before its disk. `aps add --list` registered 200 GB and 20 Mbps as 20 GB and 200 Mbps, with exit code 0.

## Cause

The second header was dropped as one of a few odd rows, and the rows under it were read by the first.

## Fix

A row that would be dropped is first tried as a header. If it names every required column, and any wanted one has another place or unit, the table is refused.

## Cost

Only rows that fail are tried, so sound rows take no longer. For the same reason, a second header is not noticed where it passes for a row, as among columns of free text.

## Test

`TestAJoinedExportWithOtherColumnsIsNotReadByTheFirstHeader`.
