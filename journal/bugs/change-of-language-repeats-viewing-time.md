# A change of language in mpv counted its buffer again

Found by an independent test of the clients, by a model.

## How it showed

mpv showed a film of 120 s once, with a change of language at 9 s, and 232 s were counted. Now 120 are.

## Cause

For another sound, mpv reads again from its playhead. A stock player says nothing of what it shows, so that was a seek back, after which chunks count again.

## Options

| rule | why, or why not |
| --- | --- |
| What can't have been shown yet, by the clock, doesn't count again | A pause before the change defeats it, and at a higher speed it loses a real rewind |
| **A step back that comes with another sound track is none** | Chosen. It was first turned down because it can't see languages that are in the picture's own chunks. But `publish` gives each language its own track, so it settles nearly every title |
| Count a repeat at once, and take it off later chunks | A player that has read to the end has no later chunks |

mpv asked for two chunks of the new sound, and then for the picture. Another order of playlists may reverse that. So in a title with several sounds, the first two chunks after a step back
are held in the spool, and count with the third unless another sound has come. mpv also tries every sound as it opens, so a sound is new for three of its chunks only.

## What is left

Where the languages are in the picture's chunks, no rule can be exact. One passenger pauses near the start for the film's length, and changes the language.
Another watches to the end, and goes back to that place. The tablet gets the same requests at the same times from both.
A passenger who rewinds and changes the language at once is not counted again. An app that [reports](../../docs/passengers.md#for-your-own-app) is counted by what it shows.

## Test

`TestAStepBackCountsAgainUnlessItComesWithAnotherSound` in tablet. It replaces a known-issue test whose film had no sound track, so that its requests were those of a rewind.
That allowed 9 chunks for 8. This one allows none more, and checks that rewinds still count.
