# Numbered DASH lost its end

Found by an independent test of publishing, by a model.

## How it showed

A template gave 2 s for segments of 1.92 s. The title played 2,928 of 3,000 frames.

## Cause

The count of segments came from the manifest's two durations, and was then checked against the same two numbers.

## Fix

Each picture and sound is measured by the times in its first and last segment. If that is less than the film, and the next number's file is there, the publish is refused. DASH that is cut is refused if ffmpeg has opened a segment beyond the count.

## Cost

Two more segments of each stream are read. Such DASH needs a timeline. We did not take the further files instead, since they may be left from an earlier, longer packaging.

## Test

`TestDASHThatWouldPlayAsAnotherFilmIsRefused` in internal/publish, on CMAF and on WebM. All its 24 rows failed before the fix.
