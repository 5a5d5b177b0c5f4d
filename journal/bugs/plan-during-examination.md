# No plan followed when a title turned out to be a ladder

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`plan-during-examination`: the origin settled on 89, 213, 431 and 613 copies of four rungs, where a plan that knows the ladders has 370, 0, 0 and 160.

## Cause
Examining a title keeps its track IDs, and the digest of the catalogue was of those alone.

## Fix
The digest covers the ladders too, and a plan in which a track changes its rung always goes out.

## Test
`TestExaminingATitleChangesTheCatalogue` in `internal/fleet`, and `TestATitleThatTurnsOutToBeALadderIsPlannedAsOneHoweverLittleThatGains` in `internal/plan`.

## Cost
Plans follow each other while a catalogue is examined, unless it is held. The first leader of this release plans once for a catalogue with ladders, which ends a rollback as any plan does.
