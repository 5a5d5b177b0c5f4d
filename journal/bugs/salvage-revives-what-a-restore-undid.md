# A salvage revived what a restore had undone

Found by an independent test of the operator's tools. c202f09c has it too.

## How it showed

On a bucket, a forecast was set after a backup, and a restore undid it. A salvage 20 s later brought it back. Streets, lines and viewing time are found in the same way.

## Cause

A salvage takes any stored save whose stamp is after that of the settings. A restore left the settings with the backup's stamp until their next change, and the undone saves stay in the stores until a sweep.

## Fix

The first leader of a restored era stamps the settings before it serves, as any later change would. My first version did so before the term had its catalogue, and crashed in the new test.

## Cost

One write for each restore.

## Limit

The salvaged metadata must be from after that leader began. What is salvaged from before then has nothing that tells the undone saves from later ones.

## Test

`TestASalvageTakesNothingThatARestoreHasUndone` in internal/rollout/fleet.
