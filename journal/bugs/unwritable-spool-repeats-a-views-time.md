# Time that couldn't be saved was counted twice

Suspected by an independent test of the tablet's changes, by a model, and reproduced in a Go test.

## How it showed

A view reported 100 s, and then 600 s while the spool was read-only. After a restart it reported 605 s, and 1105 s had been counted.

## Cause

A report was counted, and so could be claimed, before it was saved. The next run counted from the last total in the spool.

## Fix

A report is counted only once the spool has it. The page already repeats one that gets a 503.

## Test

`TestAReportThatCantBeSavedIsNotRepeatedAfterARestart` in tablet.

## Cost

What the page shows while the spool can't be written is counted late, or not at all if the page is closed first.
