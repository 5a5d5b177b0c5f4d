# A wiped site was counted as full, or gained nothing during a chain

Found by an independent test of the fleet on real processes, by a model.

## How it showed
- `wiped-site-counts-as-full`: 120 copies were counted on a site that had 19.
- `wiped-site-idles-during-chain`: 47 s after a wipe the site held nothing, where its backhaul could have brought 5.8 MB.

## Cause
What a site lacked was measured against its disk, not its share. And a refilling site on an older table was taken back as empty, although the plan had no share for it.

## Fix
A site reports the size of its share, and is measured against that. One that the plan has no share for keeps its old share, and goes on refilling it. It is taken back without the chunks that the origin denies it.

## Test
`TestAWipedSiteIsMeasuredAgainstItsShare`, `TestAWipedSiteIsTakenBackWithoutAChunkThatNobodyHas` and `TestAWipedSiteGoesOnRefillingDuringAChain` in `internal/faultsim`.

## Wrong turns
Having every wiped site refill its old share first put a round of early repair after each link. `TestNoRolloutWaitsForWipedDisks` showed it.

## Cost
Reports have a new optional field. A site of an earlier release is still measured against its disk. A share on an older table is refilled from the origin, not from peers.
