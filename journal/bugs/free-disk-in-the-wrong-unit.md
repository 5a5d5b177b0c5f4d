# Free disk was counted in the wrong unit

Found by an independent fault test.

## How it showed

On a file system like virtiofs, a node saw 256 times its room, and titles filled the disk.

## Cause

Four copies of one sum multiplied the free blocks by `f_bsize`. Their unit is `f_frsize`.

## Fix

`durable.FreeBytes` replaces them.

## Cost

None.

## Test

`TestFreeBlocksAreCountedInFragments` in internal/base/durable.
