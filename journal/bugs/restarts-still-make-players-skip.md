# Restarts could still make mpv and ffmpeg skip

Found by an independent test of the fixes for players.

## How it showed

| real programs | before | after |
| --- | --- | --- |
| ffmpeg reads an AES-128 film at full speed, and the tablet is killed or stopped every 0 to 0.25 s | 9 films of 11 wrong, in 341 restarts | none of 7, in 1,089 |
| The same with MPEG-TS, fMP4 and byte ranges | not run | none of 15, in 1,119 |
| mpv, room for two chunks, and a restart as an outage of 48 s begins | 144 frames of 480 | 480 |
| The same, with two restarts in 80 s | 143 | 480 |
| The same, with six in 100 s | not run | 480 |
| VLC 3.0.24, and an orderly restart in an outage of 60 s | it ended at chunk 5 of 20 | it took all 20 |

We had caused the third row, by [cutting a half-sent answer](mpv-skips-when-a-restart-lacks-its-chunk.md) after 37 s.

## Cause

At times the tablet alone had something that the next one needs:

- A new connection, until its handler began. ffmpeg asks again only on a connection that it has used before.
- All connections and the port, between taking them from the last keeper and giving them to its own.
- A small answer, or the last piece of a chunked one, which went out after the keeper had let go.
- A half-sent chunk that had made way in the spool. Such an answer can take no beats, and each restart began its wait afresh.
- The gap at which a film had ended. The next tablet gave the chunks after it.

Reading for more of the kind found these. A tablet that stopped gave a waiting VLC a 503. The rest of VLC's mixed chunk was sent in pieces, though its header had a length, which tore it.
A request of HTTP/1.0 was resumed as 1.1. One that was resumed before its header got no beats. And a player that came back to a gap was refused the chunk after it, which it skipped once the gap was filled.

## Fix

The keeper accepts each connection, and is told its first request while that is still in the socket. A new keeper takes over from the last by itself. The chunk in hand goes to the keeper
as a file in memory, and the next tablet checks it against its hash. The gap is saved with the view. What is left of a player's patience goes with its request.

| option | why not |
| --- | --- |
| The tablet accepts, and hands the connection over at once | Not built. A kill between the two still loses it |
| One keeper for all tablets | Not built. It would keep an old release's program running for good, in the first tablet's process group |
| Pin the half-sent chunk in the spool | Not built. Two would take all the room of the smallest tablet, and a damaged file would still end the film |
| A new keeper tries three times to take over | It failed under the race detector, when the keeper of a tablet that was killed as it began was taking over too. It now tries for 2 s |

Our first form left the keeper holding each connection that was reset before it was accepted. Counting its descriptors under 800 clients showed that, as `TestTheKeeperHoldsNoClientThatLeftBeforeItWasAccepted` does.

## Cost

Medians of 200 in turn, on three busy cores, against c202f09c: a held chunk of 3 MB takes ffmpeg 10.6 ms for 8.4, and a request on a new connection 0.98 ms for 0.76.
The keeper has a chunk in memory for each open answer to mpv, ffmpeg or VLC. A port that is taken is reported after 2 s. A keeper that is paused holds one connection up for 3 s, and is then replaced. That held [only for a new connection](paused-port-keeper-stalls-a-film.md).

## What is left

c202f09c leaves no chunk with its answers. So at the upgrade itself, a half-sent chunk that is no longer held still has 37 s to come. An upgrade and a downgrade in mid-film each gave mpv all 480 frames.

mpv skips after 60 s without a byte. If the answer was cut within one of HTTP's pieces, the only byte that may follow is the chunk's own, which nobody has. A longer wait would then skip a scene.
If it was cut between two, leading zeros of the next size could be beats. That was not built: every later restart would have to replay them at the same offset, and c202f09c would tear the chunk after a downgrade.

A later release refuses to run beside c202f09c, and so dropped the wait that was kept for its answers, with its header. An answer whose chunk could not be attached is cut after 15 s.

## Test

`TestARestartLosesNoConnectionThatHasYetToBeAnswered` and `TestNoRequestFailsWheneverItsProgramIsKilled` in internal/play/portkeep. In tablet, `TestAnAnswerThatWasHalfSentIsFinishedAfterRestartsWithNoLink`,
`TestAnAnswerWhoseHalfSentChunkIsLostIsCutBeforeItsPlayerTimesOut`, `TestVLCIsNotRefusedByATabletThatStops`, `TestAFilmThatHasEndedAtAGapDoesNotGoOnAfterARestart` and `TestAPlayerThatComesBackToAGapSkipsNothingOnceThatIsFilled`.
