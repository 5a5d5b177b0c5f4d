# `check` raised a false alarm at an earlier tablet's restart

A known issue, made by the fix in check-passes-mixed-versions-after-restart.md.

## How it showed

Each chunk that a tablet of an earlier release played after a restart was a violation of the first promise.

## Cause

Such a tablet records nothing when it takes a playback up again.

## Fix

Where neither run records addresses, a playback that is first seen in mid-film needs one of its own, on the same version, among those that began in earlier runs. If its file has earlier runs, only those count. It is held to that version from then on.

## Test

`TestAnEarlierTabletTakesUpOnlyAPlaybackThatItBegan` in internal/check.

## Cost

If such a tablet had begun both versions of a title, its history doesn't say which playback went on, and either passes.
