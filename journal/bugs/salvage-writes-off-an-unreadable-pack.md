# A salvage wrote off what was in an unreadable pack

Found by a model, while it fixed [the failing backups](unreadable-pack-after-salvage-fails-backups.md).

## How it showed

The last folder had its forecasts in a pack that could not be opened. `salvage` exited 0, and the pack was then mended. A backup succeeded, but its restore had no forecasts.

## Cause

`salvage` took the disk's error for a loss, and left the blob out of the new catalogue. Nothing copied it after that, and nothing kept it from a sweep.

## Fix

`salvage` refuses, and names the file. The operator makes it readable, or moves it away.

## Test

`TestASalvageRefusesAFolderWhoseUnreadablePackMayHaveABlob` in internal/fleet.

## Cost

One more step for the operator of such a disk.
