# A lost month of viewing kept a node unhealed for good

Found by an independent test of the operator's tools.

## How it showed

A month's totals were lost, and no backup had them. The month began again, but the node was never `HEALED`, and each `backup --keep` exited 1 and dropped nothing.

## Cause

The lost blob was set aside, in case its disk came back, and so stayed missing.

## Fix

The leader writes it off, as it does lost forecasts. By itself that would have been a new loss: the sweep would have deleted the blob from a disk that was put back. So before any sweep, a node now takes back each written-off blob that it finds in its store. That also holds for forecasts and marks.

## Cost

While a blob is written off, each round of a node's upkeep asks its store for it.

## Test

`TestALostMonthIsWrittenOffUntilItsDiskIsPutBack`.
