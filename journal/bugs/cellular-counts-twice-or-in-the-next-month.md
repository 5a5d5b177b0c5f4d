# Cellular counted twice under a new leader, or in the next month

Found by a reading of the code, by a model.

## How it showed

It was not seen in a run. A report that was sent again after an election was new to the next leader, and one that arrived after a month's last midnight went to the new month.

## Cause

The leader remembered reports' numbers only in memory, and a report names no month.

## Fix

Bytes come in claims, each entry with its month. One transaction saves the months' counts and the meters' marks. A salvage that finds later marks takes their counts too.

## Cost

A tablet that has yet to be upgraded is still counted by its reports, with these faults.

## Test

`TestClaimedCellularCountsOnceAcrossLeaders` and `TestASalvageGoesOnFromTheLatestCellular` in internal/rollout/fleet, and `TestEachByteCountsOnceAndInOneMonth` in internal/model/viewing.
