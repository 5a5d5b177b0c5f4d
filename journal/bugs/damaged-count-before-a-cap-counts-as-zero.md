# A damaged count passed for 0 under a cap that was set later

Found by an independent fault test on the real programs, by a model.

## How it showed

A tablet with no cap spent 12 MB, and a bit of its count flipped. Under a new central cap of 10 MB it spent on.

## Cause

The lost count was replaced by the cap of that moment, which was 0.

## Fix

The file marks the month's count as lost, and that reaches any cap.

## Cost

Raising the cap no longer frees such a tablet. Deleting the file does. The file has one more key, which the release before passes over.

## Test

`TestADamagedCountReachesACapThatIsSetLater` in tablet.
