# An older leader dropped all viewing time

Known from reading, and shown by an independent test of upgrades, by a model.

## How it showed

`older-leader-drops-viewing`: in mid-upgrade, a node of the release before viewing time became the leader, and all totals were gone.

## Cause

The totals were named only by fields of the settings, which that release writes back without them. It also deletes every blob of the leader's list that it doesn't know.

## Fix

Each write of the settings repeats those fields in a record of their own, which stands in when the settings have none. Their blobs are in a list of their own.
The fields stay in the settings too, so a leader of the release in between goes on from the same totals.

## Test

`TestViewingTimeOutlastsALeaderThatKnowsNone` in internal/fleet.

## Cost

One more small key in each write of the settings, and one more read when blobs are collected.
