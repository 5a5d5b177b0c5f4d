# A rotation without `tablet.pem` at hand shut out its tablets

Found by an independent test of keys and revocation, by a model.

## How it showed

`rotation-without-tablet-pem-shuts-out-tablets`: `tablet.pem` had been moved to the tablets. After a rotation that refused nothing, a tablet that had been off was never renewed.

## Cause

The credential from `init` went on record only if the first `rotate` found its file.

## Fix

`init` puts it on record in the origin's keys. Where an earlier `init` made the cluster, the first `rotate` refuses without the file, and says what to do.

## Test

`TestTheTabletsOfInitOutliveARotationWithoutTheirFile` in internal/trust.

## Cost

`origin.pem` has one more certificate from the start. An older cluster whose `tablet.pem` is gone for good needs `--force` for its first step.
