# A repeated report counted again once its view had ended

Found by an independent test of the clients, by a model.

## How it showed

`repeated-report-counts-again-after-its-view`: the answer to a report of 30 s was lost, 64 later views ended its view, and it was sent again. 60 s were counted.

## Cause

What had been counted of a view was forgotten at its end. [Reports for an ended view](../docs/passenger.md#for-your-own-app) then began from the player's own `counted`.

## Fix

A view whose player has reported joins the ended ones with its count, also if its end is only found at the next start.

## Test

`TestARepeatedReportChangesNothingThoughItsViewHasEnded` in tablet.

## Cost

Up to 64 more counts in the meter's file. No memory is endless: after 64 more such views have ended, the tablet again has only `counted` to go by.
