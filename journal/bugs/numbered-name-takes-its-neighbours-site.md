# "Quay (2)" was taken for its neighbour "Quay"

Found by an independent test of the operator's tools.

## How it showed

A list of additions had "Quay (2)", 34 m from the registered "Quay". No site was added, and Quay was moved and resized. A new survey of "Hall (1)" and "Hall (2)" swapped their disks.

## Cause

A new site whose name is taken gets a number, so names were compared without theirs. That took off the operator's own numbers too, from listed and registered names alike.

## Fix

A listed name keeps its number. A registered one also goes by the name without it only if that name is registered too, and the list doesn't have the whole name.

## Cost

A list that renames "Quay" to "Quay (1)" is now in doubt, as any other new name is.

## Test

Five more cases of `TestANewerListMovesAndDoublesNothing`.
