# One chunk that the origin lacked stopped a release and all repair

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`one-missing-chunk-stops-release-and-repair`: 212 s into a release with a deadline of 90 s, its sound title had no copy, and a loss was not repaired.

## Cause
Most sites wanted the chunk, so most were stuck. The leader then made the same plan again, with a new deadline. The chunk also stayed at the head of its lane, and the sites were taken for stalled.

## Fix
Planning again is gone: a step only ever ends by being superseded. A chunk that fails from the origin goes to the back of its lane. A site reports that the origin has denied it, and is then not
taken for stalled. What such sites are let off is missing: repairs leave it out until the next look, and the status names its titles. Planning again had also kept a release from dropping old copies
while the origin gave nothing at all, so such a step now waits, for 10 minutes at most and within its deadline.

## Test
`TestAChunkThatTheOriginLacksCostsOnlyThatChunk` and `TestAReleaseWaitsForAnOriginThatGivesNothingButKeepsItsDeadline` in `internal/faultsim`, and `TestAChunkThatTheOriginLacksHoldsUpNoOtherAndIsReported` in `internal/ap`.

## Wrong turns
The wait for the origin at first held up each later link too, since such a link may ask for nothing but the missing chunk.

## Cost
Each link that wants the chunk waits 45 s, and so does one round of repair in 5 minutes. After 10 minutes in which the origin gives nothing, a chain goes on without its new copies, where it had waited for its deadline.
Reports have a new optional field, and a repair has the new stage `missing`. Sites of an earlier release don't send the field, and are taken for stalled as before.
