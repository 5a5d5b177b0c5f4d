# A dead site passed for maintenance

Found by an independent test of the operator's tools.

## How it showed

One site had lost power, and another's absence was announced for 100 days later. For under a minute after an upgrade of the origin, the headline was "early chunks are covered for maintenance".

## Cause

The headline took a repair for maintenance if no site was down. Under a new leader, a dead site is at first `reconnecting`.

## Fix

A site that is reconnecting rules that headline out too.

## Cost

None.

## Test

A case of `TestOnlyASoundClusterIsGood`, which failed before.
