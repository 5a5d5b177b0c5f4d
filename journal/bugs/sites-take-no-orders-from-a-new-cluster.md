# Sites take no orders from a new cluster

Open, and c202f09c has it too. Found by an independent fault test.

## How it showed

The origin was founded anew on an empty folder with the same keys, and its four sites ran on. They were added again, but not restarted with their new tokens.
All were up and ready, and ignored every order, until the new cluster had made as many states as the old. The status said only that they made no progress. Each also kept its old index, which was now another's.

## Cause

A holder drops an order whose count is lower than its last, and both clusters count in era 1. A site asks for its index again only in a new era.

## What a fix needs

None has been built. The holder's saved state needs the lineage, and must be given up together with the index when a stream names another. The site then deletes what the new orders leave out, which may be the last copies of the old cluster's chunks, and tablets still carry the old cluster's higher placement numbers.

Until then, restart each site with the token that `roadside aps add` prints.

## Test

`TestKnownIssueAHolderTakesNoOrdersFromANewCluster` in internal/offer/holder shows the dropped order.
