# Restarts can still make mpv and ffmpeg skip

Open. Found by an independent test of the fixes for players.

## How it showed

1. With an AES-128 film at full speed, 100 restarts cost one to four chunks.
2. With a small spool, two restarts in one outage made mpv jump from frame 192 to 200.
3. With one restart and 48 s of outage, the film ended at frame 191 of 480. We caused that, by [cutting a half-sent answer](bug-mpv-skips-when-a-restart-lacks-its-chunk.md) after 37 s. We keep it, since the film used to skip in silence after 60 s.

## Cause

The port's keeper gets a connection only once its request has been read. And a half-sent chunk may make way for later ones, after which each new tablet begins its wait afresh.

## Fixes to try

Hand a connection over as it is accepted. Keep a half-sent chunk pinned, and the time of the first resumption in the request. None has been tried.

## Test

`TestKnownIssueARestartDropsAConnectionThatHasYetToAsk` shows the first. `TestAnAnswerThatWasHalfSentIsCutBeforeItsPlayerTimesOut` has the third's cut. The second has no test.
