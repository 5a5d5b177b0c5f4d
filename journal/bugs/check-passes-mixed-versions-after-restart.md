# The checker lost sight of a playback at a restart

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`check-passes-mixed-versions-after-restart`: a view of version 1 played a chunk of version 2 after a restart, and `check` exited 0.

## Cause

A tablet recorded nothing when it took a saved view up again, and the checker skipped chunks of playbacks that it did not know.

## Fix

A tablet records `addressed` when a view gets its address, and when it is taken up again. One address must keep one version, and a chunk of an unknown playback is a violation.
A second `began` would not do: a view may go on with a version that has been replaced, and may not begin on one.

## Test

`TestAPlaybackKeepsItsVersionThroughARestart` in internal/check.

## Cost

A new kind of event, which an earlier `check` refuses. The history of an earlier tablet that restarted in mid-film had violations, until [a later fix](check-alarms-at-an-earlier-tablets-restart.md). The checker remembers every playback.
