# Two rotations at once split the folder of keys

Found by an independent test of the operator's tools, by a model.

## How it showed

`two-rotates-split-the-keys`: two runs of `keys rotate` in one folder each made their own next keys. `origin.pem` could then announce a generation whose secrets were in no file.

## Cause

Nothing kept them apart.

## Fix

`rotate` locks the folder, and refuses if another has.

## Test

`TestOnlyOneRotateWorksInAFolder` in internal/cli.

## Cost

None.
