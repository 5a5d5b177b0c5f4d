# Two fixes misread a log's plain words

Found by an independent test of the fixes to publishing and imports, by a model.

## How it showed

"Connection to AP lost" was refused, since "lost" might be a name. Sessions marked "No failure" or "Failover" were dropped as failed attempts.

## Cause

Both rules were new, and went by a word's place or stem alone.

## Fix

A common noun with one verb after it is no name. A negated failure is none, and nor is a failover.

## Cost

None.

## Test

New rows of `TestAnUnlistedNameThatSoundsLikeAnEvent…` and `TestAFailedAttemptIsNoContactWhateverItsTimes` in internal/scenario/importer, which failed before.
