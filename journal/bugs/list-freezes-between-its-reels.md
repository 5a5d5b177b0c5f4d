# A list froze between its reels, and lost its last slide

Found by an independent test of publishing.

## How it showed

A film of 20 s, split and listed by ffmpeg's own segmenter, was published as 44 s. A reel whose last cue outlasts its picture froze too. Three slides of 5 s came out as 10.1 s.

## Cause

We checked the title against the list as ffmpeg reads it, and never the list against its reels. ffmpeg places a reel by its header, which may give the time of its end, or of its last cue's.

## Fix

We read the list ourselves, and give each reel a stretch of its clock: its own picture and sound, within `inpoint` and `outpoint`, or the stated `duration`. Where ffmpeg would be over 0.25 s off, it gets a copy of the list with that duration. Other lists go to it unchanged, so that they are cut to the same picture and sound as before.

## Cost

A list with any other directive, or one that names a list or a manifest, is refused. A test that took a clip's frozen 2 s for right now expects none.

## Test

`TestEachReelTakesJustItsOwnTime`

## What a test of this fix found

A last reel with a short `duration` played on without its cues, which we had caused. A last still lost its `outpoint`. An entry whose points lay outside its file's own clock had a negative length, and ate later reels. The first two now play whole, and the third is refused.
