# DASH with numbered segments was refused

A lead of an independent test, by a model, which was then reproduced.

## How it showed

A whole package from `ffmpeg -use_timeline 0` was called damaged.

## Cause

ffmpeg asks for one segment beyond the last, and reports that as an error of reading.

## Fix

The names of the segments beyond the end are worked out from the manifest. Only those may be missing, and none may be empty. ffmpeg's errors after it meets a missing one are then passed over.

## Test

`TestDASHMayNumberItsSegments` in internal/publish.

## Cost

A last segment of under 0.1 s may be missing unnoticed, since manifests round their length.
