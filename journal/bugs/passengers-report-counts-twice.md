# A passengers' report could count twice

Known from reading, by a model, and then reproduced in a test.

## Cause

If a hello failed, the tablet added its report's figures to the next. The access point may have had the first, as when a bus leaves range before the answer.

## Fix

The report is sent again as it was, with an ID, and the leader takes each ID once.

| the ID | why, or why not |
| --- | --- |
| Random for each report | At 7,000 a second, a million IDs remember only 150 s, and a bus can be out of range for longer |
| A tablet's number and a count | It would link all the reports of a tablet that has no name |
| **A random start for every 64 reports, and a bit for each** | Chosen. 262,144 words remember 40 minutes of a city, in any order of arrival |

## Test

`TestAReportWhoseAnswerIsLostCountsOnce` in tablet.

## What is left

An access point of the release before drops the ID. A new leader starts its figures afresh, and its IDs with them.
