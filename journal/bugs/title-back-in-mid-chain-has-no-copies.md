# A title that left and returned in mid-chain had no copies

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`title-back-in-mid-chain-has-no-copies`: the status was a green `settled`, and the most watched title had no copy.

## Cause
A link drops the titles that are not live, but kept the digest of the catalogue at the start of the chain. With the title back, the digest was that one again.

## Fix
A link, a repair that begins a chain, or a purge that is made for another catalogue than its plan was stores a digest that no catalogue has. A plan then follows, under any leader.

## Test
`TestATitleThatLeavesAndReturnsInMidChainIsPlaced` in `internal/faultsim`.

## Wrong turns
Comparing the table with the catalogue would undo every rollback, which is meant to leave later titles unplaced.

## Cost
At most one further plan after such a chain.
