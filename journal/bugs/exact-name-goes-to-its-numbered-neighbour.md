# "Quay" was taken for its neighbour "Quay (2)"

Found by an independent test of [an earlier fix](numbered-name-takes-its-neighbours-site.md).

## How it showed

"Quay" and "Quay (2)" were registered 34 m apart. A later list had only "Quay", 21 m further on. "Quay (2)" was moved and resized, with no note.

## Cause

"Quay (2)" also goes by "Quay", since a registration may have added its number. The nearer of the two then won.

## Fix

It doesn't go by that name if the list's only "Quay" near either is within 50 m of Quay itself, and Quay is not retired.

## Rejected

Ranking every exact name first. Two rows that are both named "Quay" could then swap their sites after a survey.

## Cost

A list that drops the first of two such rows gives the other to "Quay", if that is within 50 m. The manual's rule says so.

## Test

Four more cases of `TestANewerListMovesAndDoublesNothing`, in internal/scenario/importer.
