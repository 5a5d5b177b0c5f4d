# A change of language in mpv counts its buffer again

Found by an independent test of the clients, by a model. It is open.

## How it showed

`change-of-language-repeats-viewing-time`: mpv showed 60 s once, and 112 s were counted.

## Cause

For another sound, mpv reads again from its playhead. A stock player says nothing of what it shows, so that is a seek back, after which chunks count again.

## Considered, and not built

| rule | why not |
| --- | --- |
| A seek back with a new track of sound is none | Where the languages are in the picture's own chunks, the requests are those of a rewind |
| What can't have been shown yet, by the clock, doesn't count again | A pause before the change defeats it, and at a higher speed it loses a real rewind |

No rule can be exact. Take a film whose languages are in the picture's chunks, and an mpv that has read it to the end. One passenger pauses near the start for the film's length, and changes the language.
Another watches to the end, and goes back to that place, which mpv no longer holds. The tablet can get the same requests at the same times from both, and one has watched twice as much.

An app that [reports](../docs/passenger.md#for-your-own-app) is counted by what it shows.

## Test

`TestKnownIssueMpvsChangeOfLanguageCountsItsBufferAgain` in tablet.
