# A loose object that a bucket refuses stops all backups

Found by a reading of [the fix for packs](unreadable-pack-stops-all-backups.md), by a model.

## How it showed

Reads of one chunk that is in no pack give 403. A backup that lacks it names the title and the chunk, and writes no snapshot.

## Cause

A backup gives up only what the origin lists as lost, and the origin counts a refusal as damage only for a pack.

## Why it is open

No fix was tried, since neither small one is safe. Manifests and placements are loose too, so if a refusal counted as damage, a moment of 403 could make a leader drop its placement. If the backup gave up by itself, an outage of the whole bucket would give a hollow snapshot. A fix needs a record of refusals that last while other keys are read, which only the list of losses uses.

## Test

`TestKnownIssueARefusedLooseChunkFailsAWholeBackup` in internal/keep/origin.
