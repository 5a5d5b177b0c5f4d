# A repeated report counted again once its view had ended

Found by an independent test of the clients, by a model.

## How it showed

`repeated-report-counts-again-after-its-view`: the answer to a report of 30 s was lost, 64 later views ended its view, and it was sent again. 60 s were counted.

## Cause

What had been counted of a view was forgotten at its end. [Reports for an ended view](../../docs/passengers.md#for-your-own-app) then began from the player's own `counted`.

## Fix

A view whose player has reported joins the ended ones with its count, also if its end is only found at the next start.

## Test

`TestARepeatedReportChangesNothingThoughItsViewHasEnded` in tablet.

## Cost

At first 64 counts were kept, and the tablet then had only `counted` to go by, so time could still count twice. No memory is endless, and a forgotten view looks like one that the spool never had.
It now keeps 1,024, and notes when it first forgets one. From then on, the first report of an unknown view only says where to count from. That can lose one report's time, and never repeats any.

A full list adds about 70 kB to each of the meter's two files, beside the 3 MB of the chunk for which they are written. A file of its own would have needed an order of writes.
The test is `TestAReportNeverCountsTwiceHoweverManyViewsHaveEnded`.
