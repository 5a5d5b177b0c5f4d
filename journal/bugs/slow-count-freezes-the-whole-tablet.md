# A slow write of the cellular count froze the tablet

Found by an independent fault test on the real programs, by a model.

## How it showed

With no cap, and a sync of that file that took 45 s, one scrape of `/metrics` held up the player, `/readyz` and the radio.

## Cause

The file was written under the count's lock, which the scrape took under the tablet's.

## Fix

Writes have a lock of their own, and a task of their own. Only a connection under a cap waits for one.

## Cost

None.

## Test

`TestACountThatWaitsForTheDiskHoldsUpNothingElse` in tablet.
