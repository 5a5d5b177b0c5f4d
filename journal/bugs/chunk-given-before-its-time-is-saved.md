# A chunk was given though its time could not be saved

Found by reading the code, by a model, and then reproduced in a test.

## How it showed

With a spool that took no writes, a player got its chunk. A restart then lost that time, or counted it again if it had been sent.

## Cause

A stock player's chunk was counted first and saved afterwards, and the film went on if that failed. Only a report was saved first.

## Fix

`Tablet.count` is the one way for both: time counts once the spool has it. Otherwise the player gets a 503 with the cause `tablet`, and ffmpeg waits.

## Test

`TestAChunkIsNotGivenUntilItsTimeIsSaved` in tablet. `TestWhatCannotBeSavedIsNotUsed` played with no write working, and now lets the meter's through.

## Cost

On a disk that turns read-only, a stock player's film stops at once, where it played out the chunks that were held. A full disk gives up a chunk for the meter, as before.
