# A list left a site in another spelling of its district

Found by an independent test of the operator's tools.

## How it showed

After `aps add pier --district north`, a list that had it in "North" with two others neither moved nor named it. An event for North left it out.

## Cause

[An earlier fix](spelling-renames-a-district.md) let a site keep its own spelling against any list. Events and settings go by the exact one.

## Fix

One rule, `scenario.Spellings`, says which district a list means: the one that is spelt just so, or else the commonest spelling. The origin moves sites by it, and `aps add --list` names those that stay by it.

## The first fix let one row respell a district

An independent test of it listed one site in "north" above six in "North", and all went to "north". The list's reader gave every row the first row's spelling, which the origin then took as meant.

Now each row of a registered district is judged by itself. Any other district takes the list's commonest spelling.

## Cost

`import` knows no registry, so it gives a district one spelling: the commonest, where it was the first.

## Test

`TestAListBringsASiteFromAnotherSpellingOfItsDistrict`, for `load` and `aps add --list`.
`TestOneRowRespellsNoOthersDistrict` shows the first fix's fault.
