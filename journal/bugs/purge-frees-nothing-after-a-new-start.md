# A purge freed nothing after a node had started anew

Found by an independent fault test.

## How it showed

A node came back from a full disk, or from a change of its machine's generation. `purge` then exited 0 and deleted nothing until the process was restarted.

## Cause

Each run of the service made new keepers over the same disk, and the old ones' holds stayed.

## Fix

A keeper releases its holds when it ends.

## Cost

None.

## Test

`TestAPurgeFreesWhatANodeHeldBeforeItStartedAnew` in internal/keep/origin.
