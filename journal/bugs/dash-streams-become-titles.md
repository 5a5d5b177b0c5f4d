# A folder of DASH gave a title for each stream

Found by an independent reading of the code, by a model.

## How it showed

`publish FOLDER` of single-file DASH made one title of the silent picture, and tried another of the sound.

## Cause

Each `.mp4` in a folder is a title, and the manifest was only listed as skipped.

## Fix

A folder with a manifest is refused, and the error names the manifest to publish.

## Cost

A folder of videos with a stray `.mpd` needs a list.

## Test

`TestTheStreamsInAFolderOfDASHAreNoTitles` in internal/publish, which failed before.
