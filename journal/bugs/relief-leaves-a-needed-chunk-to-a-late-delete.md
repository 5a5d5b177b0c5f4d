# A relief left a needed chunk to a late delete

Found by a review of the journal.

## How it showed

A sweeper read a chunk from its pack, sent the loose copy's delete, and failed. The bucket then damaged the pack. Whoever relieved the sweep found the loose copy needed, and so did not retire its key.

## Cause

A relief only dealt with what was still garbage.

## Fix

It copies such a chunk to its next key, and then retires the old one, before it lifts the fence.

## Cost

A copy of each such chunk, only in a relief.

## Test

`TestAReliefSheltersAChunkThatItsPackHasLostSinceTheStep` in internal/keep/origin.
