# A release was refused for cells that are no dates

Found by an independent test of the clients, by a model.

## How it showed

`marvel-01`, `General-12`, `1 hour 32`, and `5.1` under "Available audio", each refused a list as a possible licence date.

## Cause

Any word that began like a month was one, as was any word between two numbers.

## Fix

Months are matched by their whole names. A length in hours, and a number under a heading of sound, are no dates.

## Test

`TestAListWithADateInAShortFormIsRefused` in internal/publish.

## Cost

None.

The patterns, and their tests, [have since given way to one rule](../release-list-columns.md).
