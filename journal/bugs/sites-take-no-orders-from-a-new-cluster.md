# Sites take no orders from a new cluster

Found by an independent fault test.

## How it showed

The origin was founded anew on an empty folder with the same keys, and its four sites ran on. They were added again, but not restarted with their new tokens.
All were up and ready, and ignored every order, until the new cluster had made as many states as the old. The status said only that they made no progress. Each also kept its old index, which was now another's.

## Cause

A holder drops an order whose count is lower than its last, and both clusters count in era 1. A site asks for its index again only in a new era.

## Fix

A site is bound to the first cluster that it meets after it was enrolled, and names that when it opens a stream. Another cluster refuses the stream, and names the site in its status, with the two ways on.

The site does not move by itself. It would delete what the new orders leave out, which may be the last copies of the old cluster's chunks, and an origin on an empty folder is more often a mistake than a new beginning. A new token is the operator's word that it is none. The holder's state and index already went with the credential.

## Test

`TestASiteFollowsAnotherClusterOnlyOnceItIsEnrolledAgain` in internal/offer/ap, and `TestASiteOfAnotherClusterIsNamedUntilItIsEnrolledAgain` in internal/rollout/fleet.
