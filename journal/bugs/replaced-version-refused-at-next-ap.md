# A replaced version was refused as soon as an access point came

Found by an independent test of the clients, by a model.

## How it showed

`replaced-version-refused-at-next-ap`: with no cellular, a title was published again and not purged. After 30 s out of range, a waiting request was refused within 0.7 s of joining a sound access point.

## Cause

A look-up can't say whether a replaced version is purged, so 30 s without the chunk stood for that. The time out of range counted. The fix for a page that waited for a purged film had brought this.

## Fix

The access point in range must also have had 10 s to bring it.

## Test

`TestAReplacedVersionIsTriedAtTheNextAccessPoint` in tablet. Its first form passed without the fix, since the chunk came before the verdict.

## Cost

A version that is both replaced and purged is named only in a contact of 10 s or more.
