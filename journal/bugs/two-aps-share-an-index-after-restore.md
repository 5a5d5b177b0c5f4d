# Two access points shared an index after a restore

Found by an independent test of the operator's tools, by a model.

## How it showed

`two-aps-share-an-index-after-restore`: an access point was added after a backup and before any placement. After the restore it got another index, and went on telling tablets the old one, which was another's.

## Cause

It asked for its index again only when the era of its orders changed from one that it knew, and it had had no order.

## Fix

It asks at its very first order too.

## Test

`TestASiteThatHadNoOrderBeforeARestoreLearnsItsNewIndex` in internal/fleet.

## Cost

One more request in an access point's life.
