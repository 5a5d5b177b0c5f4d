# The status counted old titles as new after the clock went back

A lead from an independent test, by a model. Another model showed it on real processes.

## How it showed

An origin restarted in 1970, and released one title. The status named a title that had long been placed as a second new one, already `placed`.

## Cause

A placed title counts as new if it was published since the plan before. Until a release's first link is active none can be, and that was written as "since a second from now".

## Fix

Until then no title counts, and no clock is read.

## Test

`TestNoTitleIsNewlyPlacedBeforeAReleasesFirstLink` in internal/fleet.

## Cost

None.

## What is left

After a chain's first link the times are still compared. The earlier plan's time moves with the clock, and a title's does not, so titles from just before that plan count as new until the chain ends.
Only `release.placed` and the headline's count are wrong: `filling`, `waiting` and the plans go by the tables.
A table doesn't say which of its placed titles the chain brought. To know that takes a new stored field, or the earlier placement in memory, and neither was tried.
`TestKnownIssueAChainCountsOldTitlesAsNewAfterTheClockWentBack` shows it.
