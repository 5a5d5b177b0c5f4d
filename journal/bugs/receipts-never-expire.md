# Receipts never expired across restarts

Found by an independent fault test.

## How it showed

With `--keep-receipts 15s` and a restart every 8 s, a receipt was still there after 64 s.

## Cause

etcd gives every lease its full time again at each election or start.

## Fix

Each lease of receipts has a key whose version counts ticks. A node adds one after it has seen the key stand still for a tick, and revokes a lease that is old enough.

etcd's own checkpoints can't be turned on in an outside etcd. A date in each receipt would let one fast clock delete them all.

## Cost

Each node reads the receipts once an hour, and each lease takes one write an hour. Time in which no node runs for a whole tick is not counted.

## Test

`TestAReceiptExpiresThoughItsLeaseDoesNot` in internal/keep/origin.
