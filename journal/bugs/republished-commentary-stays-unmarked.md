# A commentary stays unmarked when its video is published again

Found by an independent test of the operator's tools.

## How it showed

c202f09c published a Matroska film with a commentary. After the upgrade, publishing the file again kept version 1, with no mark on that sound.

## Cause

A video file that the origin already has is not cut again, so its playlists stay as they were.

## Fix

`publish` asks ffprobe for the file's marks and track names, and looks for them in the title's top playlist. If one is missing, and the command would change and mend nothing, it exits 1 and names `--new-version`.
A command that mends the title, or changes its dates, details or forecast, does that and warns: a takedown date must not wait for an encoder.

- A new `cut.Recipe` would make a new version of every title of c202f09c that is only being mended.
- Rewriting the labels alone needs to know which streams were kept, and that takes decoding the film.

## What is left

Streams are compared only where the playlist has as many as the file, so that a stream that was left out can't refuse a title for good. A list still passes over a title whose files and terms are as at its last run.

## Test

`TestAnEarlierReleasesLabelsDoNotPassForTodays` in internal/publish.
