# mpv skipped a scene when a restart lacked a chunk that it had sent

Found by a model that tried another fix with the real mpv. The release before that fix has it too.

## How it showed

A tablet with room for three chunks lost its link, and was killed 1 to 5 s later. After an outage of 80 s, mpv had shown 560 frames of 600, in every run.

## Cause

Two answers were all in their sockets, but not yet read, and their chunks had made way for later ones. The next tablet wanted each chunk again, only to leave all of it out.
It could send no beats meanwhile. mpv timed out, sent its next request on the same connection, timed out on that, and skipped. It never hung up, so the tablet saw no gap.

## Fix

The kept request now says when all of its body has been written, and the next tablet then only ends it.
An answer that was half sent still needs its chunk. It waits 37 s, which with the restart is under mpv's 60, and the film then ends there with its cause. [The chunk now goes with the request](restarts-still-make-players-skip.md).

Our first form only marked the request. At an orderly stop the body's end goes out too, so it went twice, and ffmpeg lost 120 frames of 600 in an earlier test's script. The mark now counts the bytes.

Keeping such chunks on the disk was ruled out: two of them would take all the room of the smallest tablet.

## Cost

One more message to the port's keeper for each chunk. In that last case, ffmpeg's film ends sooner than after 2 minutes.

## Test

`TestAnAnswerThatWasAllSentNeedsNoChunkAfterARestart` and `TestAnAnswerWhoseHalfSentChunkIsLostIsCutBeforeItsPlayerTimesOut`, in tablet. Both failed before. `TestAnAnswerThatEndedAsItsTabletStoppedIsNotEndedTwice` guards against the first form.
