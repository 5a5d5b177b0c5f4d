# A large release, or a rollback over one, left a site nearly empty

Found by an independent test of the fleet on real processes, by a model. The other two ways are from a lead, and from looking for the same mistake.

## How it showed
- A site was added with a release of more titles than the catalogue had. A rollback left it next to nothing, under `settled`.
- A site that returned in the chain of such a release ended with 7 copies, where others had 54.
- A rollback after a retirement left chunks of the smallest rung with no copy.

## Cause
A site that a plan had left out kept its lanes, but a band whose lanes have doubled or halved has none in common. Whatever was left counted as a plan for it. A retired site's share was only struck out.

## Fix
A rollback runs the planner's market on the earlier table (`internal/plan/back.go`). It takes from that the shares of those left out, and all shares if one has been retired.
Kept lanes no longer count as a plan, and a plan always goes out if it would more than double a site's share.

## Test
`TestARollbackOverALargeReleaseFillsASiteThatWasAddedWithIt` and `TestASiteThatReturnsInTheChainOfALargeReleaseEndsFull` in `internal/faultsim`, and `TestARollbackAfterARetirementReplacesTheOnlyCopies` in `internal/plan`.

## Wrong turns
Letting a plan follow the rollback would have filled the site, and undone the rollback. The first test of the retirement passed without the fix: only ladders have copies that every plan must keep.

## Cost
A rollback in a changed fleet takes about as long as a plan. After a retirement it is no longer exactly the earlier plan. A site that returns in mid-chain brings one more plan, and each plan sums one more table's lanes.
