# A commentary was mixed into the film

Found by an independent test of recent fixes, by a model. No release had it.

## How it showed

A QuickTime master had a left track, a right track and a mono commentary, all in English. It was published with one sound, whose centre was the commentary.

## Cause

ffprobe calls both a centre and a plain track "mono", and the joining of tracks took any such track for the centre.

## Fix

A mono track is the centre if it stands between the sound's other tracks, or the sound has an LFE.
Otherwise it is a sound of its own if the others share a name and it has another. Failing that, the file is refused.
Names alone can't decide, since the tracks of one sound may be named "Left", "Right" and "Centre".

## Test

`TestTracksThatAreChannelsBecomeOneSoundOrAreRefused`.

## Cost

Tracks in the order left, right, centre, with no LFE, must be joined before they are published.
