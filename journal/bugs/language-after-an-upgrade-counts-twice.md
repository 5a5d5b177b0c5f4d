# A change of language after an upgrade counted twice

Found by an independent test of the fixes to viewing and publishing.

## How it showed

A tablet was upgraded in mid-view, and mpv then changed its language: 72 s were counted for 40.

## Cause

The release before saved no stretches that had been given, so all of mpv's buffer passed for new.

## Fix

Such a passage counts as given up to its place, as it did there.

## Cost

None.

## Test

`TestAPassageOfTheReleaseBeforeHasBeenGivenAllUpToItsPlace`.
