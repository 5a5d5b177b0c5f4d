# A new pack replaced one that was put back

Found by an independent fault test.

## How it showed

Packs were moved out of a stopped node's folder, and back after its start. The next publish was renamed over them.

## Cause

Numbers went on from the highest that the start had seen.

## Fix

A new pack takes the next number that no file has. The look comes just before the rename, since not every file system has hard links or a rename that refuses to replace.

A number whose file is away may still be given out, so an operator's own `mv` can overwrite a new pack.

## Cost

One `lstat` for each pack.

## Test

`TestANewPackReplacesNoneThatWasPutBack` in internal/keep/blob.
