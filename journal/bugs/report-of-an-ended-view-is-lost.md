# What the page showed of an ended view was not counted

Found by reading the code, by a model, and then reproduced in a test.

## How it showed

The tablet lost a view while the page played on from its buffer. Of 3.0 s, 0.8 were counted.

## Cause

A report named only its view. Once that was gone, the tablet knew neither the title nor how much it had counted, and the page dropped the report at the 410.

## Fix

A report also has the title, and the last total that was taken. The tablet counts on from there, and saves a passage for each of the last 64 such views, so a repeat changes nothing.

## Considered, and left

A new view for the rest: it needs the origin, and a title that has not been withdrawn.

## Test

`TestThePageIsPaidForWhatItShowsOfALostView` and `TestAReportCountsOnceAfterItsViewHasEnded`, in tablet.

## Cost

Two optional keys in a report, and one in a meter's file. An app that doesn't send them gets the 410 as before. If a report's answer is lost and the view's passage goes before the repeat, that one report can count twice.
