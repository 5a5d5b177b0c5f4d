# A damaged meter lost its viewing time

Found by an independent test of the tablet's changes, by a model.

## How it showed

A meter's file was cut short, and of 4 s none were paid for.

## Cause

Nothing else had the time that the origin had not yet saved.

## Fix

A meter is written to two files before the player has the chunk, and either is read.

## Considered, and left

Two copies in one file outlast a flipped bit, but not a file that is cut short or lost.

## Test

`TestNoOneDamagedFileLosesOrRepeatsViewing` in tablet. `TestADamagedMeterRepeatsNoReportedTime` now damages both files.

## Cost

Two synced writes before each chunk of picture, or each report, in place of one.
