# A disk of one byte brought plans without end

Found by an independent test of rollouts and repair on real processes, by a model.

## How it showed

A site was restarted with `--storage-gb 1e-9`. The leader made 500 plans a minute, and never came to the bulk of a repair.

## Cause

A plan saves the logarithm of each disk's size, and 0 stands for unknown. One byte was so saved as unknown, and then compared with the old size again.

## Fix

Every known size is saved as at least 1. A disk that grows again from one byte now brings a plan too.

## Cost

None. The format is the same.

## Test

`TestAResizedDiskBringsOnePlanHoweverSmallItIs` in internal/rollout, which failed before.
