# Of videos joined end to end, only the first was published

A lead of an independent test of the clients, by a model, which was then reproduced.

## How it showed

Two WebM or fragmented MP4 files joined with `cat` were acknowledged as the first alone. So were Matroska, plain MP4, FLV and WMV.

## Cause

ffmpeg gives the second one's frames at times that have passed, so they were dropped. In plain MP4, FLV and WMV it doesn't give them at all. The header has the first one's length, so that check passed.

## Fix

A video is refused if its picture's clock goes back by over 2 s, in any container, or if one of those three has a second header. Fragments that repeat their header on one clock are still one video.

## Test

`TestVideosThatAreJoinedEndToEndAreRefused` and `TestFragmentsThatRepeatTheirHeaderAreOneVideo` in internal/publish.

## Cost

The heads of a file's top boxes or tags are read twice. A second part of under 2 s passed as a recorder's slip, until [a later fix](short-or-foreign-second-video-is-dropped.md).
