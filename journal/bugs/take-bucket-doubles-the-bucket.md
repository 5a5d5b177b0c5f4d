# A restore into a used bucket left every pack twice

Found by an independent fault test.

## How it showed

After `restore --take-bucket`, the bucket was twice the catalogue. No purge or restart freed it.

## Cause

The packer wrote each pack under its new key, and nothing deleted the old key of a name that was still in use.

## Fix

The packer moves up any pack that has a key below the floor, and a start counts such a version as left to pack. So a bucket that is doubled already shrinks by itself, once the pack that stays has been read whole.

## Cost

Each doubled pack's keys are read once.

## Test

`TestAPackMovesUpWithTheGoodChunksOfAllItsKeys/it_is_there_twice` in internal/keep/origin.
