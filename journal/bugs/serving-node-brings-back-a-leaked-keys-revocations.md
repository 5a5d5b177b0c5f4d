# A node's old folder brought back a thief's revocations

Found by an independent test of the operator's tools, by a model.

## How it showed

A thief revoked a site and the operator. After the documented recovery both worked again. Then a serving node started on its old folder, with the new keys, and both were shut out within seconds.

## Cause

A node checks its saved list with retired keys too, since it is its own disk. It then wrote that list into the catalogue.

## Fix

A serving node hands on only a list that an accepted key has signed, as devices do. The saved list still holds at that node until it has caught up.

## Cost

If keys are retired between a serving node's last run and a restore, its folder no longer brings back true revocations either. The manual already asks for those to be repeated.

## Test

`TestAServingNodesOldFolderBringsBackNoRevocationOfALeakedKey` in internal/keep/origin, which failed before.
