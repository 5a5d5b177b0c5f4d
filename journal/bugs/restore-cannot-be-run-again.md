# A restore that met a passing read error could not be run again

Found by an independent fault test, by a model.

## How it showed

A share gave EIO for a moment. The restore called everything lost, and the next was refused for its used folder.

## Cause

It staged the catalogue all the same, and no restore may replace a staged file, which may be all that is left of a salvage.

## Fix

An incomplete restore notes its era in `restore.incomplete`, and another may replace just that. It tells read errors from damage, and says to run it again. To stage nothing after a read error would let one dead sector keep back the whole backup.

## Test

`TestARestoreThatMetAReadErrorIsRunAgain`.

## Cost

That file, until the cluster is founded.
