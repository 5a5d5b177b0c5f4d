# A restore that was first started with old keys renewed a revoked tablet

Found by an independent test of keys and revocation, by a model.

## How it showed

`restore-with-old-keys-renews-revoked-tablet`: a backup from before two rotations was restored and started with the `origin.pem` kept beside it, and then with the latest. A tablet whose revocation had left the list was renewed, and played.

## Cause

Whether the backup is too old to vouch for tablets was worked out once in an era, from the keys of the first start.

## Fix

It is worked out again whenever a restored origin's keys leap by more than a step, from the backup's own step, which is now kept.

## Tried and left

The first fix judged each leap from the step before it. A second test, `restore-with-keys-one-rotation-old-renews-revoked-tablet`, got there in two short leaps.

## Test

`TestARestoreThatIsFirstStartedWithOldKeysRenewsNoRevokedTablet` in internal/origin.

## Cost

A new field in the record of a restore. If steps are forced two at a time on a restored origin, its tablets that have not been renewed since the backup may need new tokens.
