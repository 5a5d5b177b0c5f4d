# A name became a formula in an export, and a row of totals got a token

Found by a reading of the code, by a model.

## How it showed

In a test, `aps add --list` wrote `=cmd` into its list of tokens as it was. `credentials tokens --list` made a token for a row `Total`.

## Cause

Only one of the ways by which a name reaches a CSV file checked it, and a list of names has no other cell by which to tell a row of totals.

## Fix

Lists of tokens and the export of viewing put an apostrophe before such a name. A list with a row such as `Total` is refused, and such a name can be given as an argument.

## Cost

A script that reads those names from CSV must drop the apostrophe. Only English words for a total are known.

## Test

`TestANameStaysTextInAListOfTokens` and `TestAListOfTabletsGetsATokenEachOrNone` in internal/cli.
