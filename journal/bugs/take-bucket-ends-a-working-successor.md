# A salvage with `--take-bucket` ended a working cluster of a later era

A lead of an independent test of the stores, by a model.

## How it showed

A folder was copied, salvaged and started. A salvage of the copy with `--take-bucket` then exited 0, and the working node exited 1.

## Cause

The salvage asked whether the bucket's cluster was at work only if that had the folder's identity. Each era has a new one.

## Fix

It asks before it takes the bucket from any owner. A restore with `--take-bucket` still doesn't ask, and the manual says to stop the old nodes first.

## Test

`TestASalvageOfAnEarlierErasCopyLeavesItsWorkingSuccessorTheBucket` in internal/origin.

## Cost

Such a salvage takes 5 s longer.
