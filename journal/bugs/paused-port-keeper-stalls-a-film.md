# A paused port keeper stalled a film

Found by following a lead from an independent fault test, on the real programs.

## How it showed

ffmpeg read a film of 1,200 frames in 9 s. With the tablet's keeper paused, it had 283 after 60 s. A keeper that was killed cut nothing by itself, in 658 kills, but the tablet's next restart then did.

## Cause

Only a new connection replaced a keeper, and a player may keep its own for a whole film. Once the line to a paused one was full, each of a chunk's several messages waited 3 s.

## Fix

A keeper that takes no message for 3 s is killed. One that has ended is replaced at the next answer that is to be kept. With the keeper paused, the film now came whole in 8 s.

## Cost

One look at a channel for each kept answer.

## What is left

If the keeper is killed and the tablet ends before a player's next request, no process has the port or the open answers. ffmpeg then skipped the rest of a film, and exited with 0.

Replacing the keeper at once was not built. A signal to the process group ends the keeper first, and its successor would outlive the tablet. The tablet would also have to keep every open answer's chunk, to
hand it over again. And a kill of both at one instant would still cut the film.

## Test

`TestAPausedKeeperHoldsAConnectionUpOnlyOnce` and `TestAKeeperThatHasEndedIsReplacedAtTheNextAnswerToKeep` in internal/play/portkeep. Both failed before.
