# Surround in three stereo tracks had no speech

Found by an independent test of publishing.

## How it showed

An MXF master had L/R, C/LFE and Ls/Rs as unlabelled stereo tracks. They became three sounds, and the default had no speech. So did five compressed mono tracks.

## Cause

Only mono tracks were doubted, and compressed ones only from six.

## Fix

Uncompressed stereo tracks that nothing tells apart are doubted too, once they have five channels together. So are five mono ones.

## Cost

A master with three whole mixes in PCM and no languages now needs its languages, or `--leave-out sounds`.

## Test

`TestTracksThatAreChannelsBecomeOneSoundOrAreRefused`, with four more rows.

## What an independent test of the fix found

Two mixes beside silent spare tracks were refused, and so were three with titles of their own. Different titles now mark whole sounds. Passing over silent pairs was tried too, and brought the first bug back: surround with silent rear channels looks the same. So that file still needs its languages, or the flag.

Pairs in FLAC still had no speech, so all lossless codecs are now doubted.
