# A stock player's wait for sound was no stall

Found by a model that read the journal against the promises.

## How it showed

A player had all of its picture and waited a minute for a chunk of sound. The tablet reported no stall.

## Cause

The playhead was inferred from requests for the picture alone. We had thought that each resume after a pause would otherwise count as a stall.

## Fix

The picture says when each moment of the film is due, and so when each chunk of sound is. A request that comes in turn and in time is a stall from then on.
One that comes late or out of turn follows a pause, a seek or a change of language, and gets the 7 s that the picture gets after a pause. Time in which both are awaited counts once.

## Cost

A stall of under 7 s just after a pause, a seek or a change of language is still not counted. A player that is paused while it awaits sound counts as stalled, as it does for the picture.

## Test

`TestAStockPlayersWaitForSoundIsOneStall`, which failed before, and `TestAWaitForSoundAfterAPauseIsNoStall`, in tablet.
