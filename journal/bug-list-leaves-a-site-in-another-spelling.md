# A list left a site in another spelling of its district

Found by an independent test of the operator's tools.

## How it showed

After `aps add pier --district north`, a list that had it in "North" with two others neither moved nor named it. An event for North left it out.

## Cause

[An earlier fix](bug-spelling-renames-a-district.md) let a site keep its own spelling against any list. Events and settings go by the exact one.

## Fix

One rule, `scenario.Spellings`, says which district a list means: the one that is spelt just so, or else the commonest spelling. The origin moves sites by it, and `aps add --list` names those that stay by it.

## Cost

Where two spellings are both registered, a site that is listed for the first time goes to the one that the file has first.

## Test

`TestAListBringsASiteFromAnotherSpellingOfItsDistrict`, for `load` and `aps add --list`.
