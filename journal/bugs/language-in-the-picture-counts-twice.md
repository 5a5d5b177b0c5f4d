# A change from the picture's own language counted mpv's buffer again

Found by an independent test of the clients, by a model.

## How it showed

A package had its default language in the picture's segments, and another in a playlist of its own. mpv showed its 40 s once, with a change of language at 8 s, and over 70 s were counted.

## Cause

[A step back that comes with another sound](change-of-language-repeats-viewing-time.md) is no rewind. But the tablet knew a sound only by requests for its chunks, and the picture's own has none.

## Fix

A player that goes on for three chunks of sound's time and asks for none has chosen the picture's own. The count begins again at a step back, or the last pictures of a film and the first of a rewind would add up to a change.

Where all languages are in the picture, the requests are still those of a rewind. That now has its row among the known issues.

## Cost

One more number in a saved passage, which an earlier release ignores. If the other sound's chunks are half as long again as the picture's or more, a change to the picture's own is seen too late, and counts as before.

## Test

`TestAChangeFromOrToThePicturesOwnSoundIsNoRewind` in tablet.
