# A mistyped command exited 0

Found by an independent fault test on the real programs, by a model.

## How it showed

`credentials remove tablet bus-17` printed the help and exited 0, while the stolen tablet played on.

## Cause

Cobra checks no arguments of a command that only groups others, nor the topic of `help`.

## Fix

Every such command fails for a word that it doesn't know, `completion` and `help` too. One walk of the tree sees to that.

## Cost

None.

## Test

`TestAnUnknownCommandFailsAtEveryLevel` in internal/cli.
