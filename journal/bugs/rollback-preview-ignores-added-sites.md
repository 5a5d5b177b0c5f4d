# A rollback's preview was not of what it leaves

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`rollback-preview-ignores-added-sites`: the preview took sites that had been added since for empty. That went when a rollback began to give such sites a share.
A test of the same kind then showed the reverse: with 8 sites down, it promised a miss share of 32%, and left 59%.

## Cause
The estimate was of the earlier plan, with all of its sites up and their disks as they were.

## Fix
It is of the placement that the chain will end in.

## Test
`TestARollbacksEstimateIsOfWhatItLeaves` in `internal/plan`.

## Cost
One more copy of a placement's list of shares for each rollback.
