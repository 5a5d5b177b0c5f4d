# After 1,024 views, an ended view's first report was lost

Known from [an earlier fix](repeated-report-counts-again-after-its-view.md), by a model.

## How it showed

In a test, a tablet that had once forgotten a view counted none of 30 s that were first reported after their own view had ended.

## Cause

Only views that had reported were remembered, so one that had yet to looked like a forgotten one.

## Fix

Every view that was begun with `reports=1` is remembered.

## Cost

One more key in a saved passage. A report that comes after 1,024 later views have ended does not count: no finite memory can tell it from a repeat. It got a 200 all the same, so its app took the time for saved. It now gets a 410, and so does each later one, since a repeat of the first would otherwise be confirmed.

## Test

`TestTheFirstReportOfAnEndedViewCountsOnATabletThatHasForgottenOthers` in tablet, and `TestAReportAfterAThousandLaterViewsIsRefused`.
