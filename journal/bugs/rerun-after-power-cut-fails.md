# A rerun after a power cut failed

Found by an independent test of publishing, by a model.

## How it showed

After a power cut at the publisher, the same command blamed playlists that nobody had given. A third run worked.

## Cause

The cut's folder got its name before its files were synced, and a fault in a kept cut was reported as the source's.

## Fix

The folder is synced first, and a kept cut that can't be read is made again. Its name has changed, so no cut of an earlier release is trusted.

## Test

`TestAKeptCutThatIsDamagedIsMadeAgain`. No test in the repository cuts the power, so none shows the sync itself.

## Cost

A sync for each file of a cut.
