# A lone partner refused the list of titles

Found by an independent test of the origin, by a model.

## How it showed

`lone-partner-refuses-the-list`: with its partner away a node answered lookups of titles, and refused the list from which passengers choose.

## Cause

Making the list asked a majority again, and so did the request for its bytes.

## Fix

Both now go by the same proof as a lookup: no unapplied entry names a title.

## Test

`TestWithItsPartnerAwayANodeGivesTheList` in internal/origin.

## Cost

None while there is a majority.
