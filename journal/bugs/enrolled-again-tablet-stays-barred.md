# A tablet that was enrolled again still took itself for revoked

Found by an independent test of the tablet.

## How it showed

A revoked tablet was enrolled again and restarted. Its begun views, and new ones by lease, were refused as revoked, while `/readyz` said 200.

## Cause

[The saved bar](held-film-plays-on-a-revoked-tablet.md) named no credential, and only a look-up lifted it. Neither of those views makes one.

## Fix

The bar is saved with the credential's public key, and holds for no other. A renewal keeps the key, so a rotation lifts none.

## Cost

None.

## Test

`TestATabletThatIsEnrolledAgainGoesOnWithItsView` in tablet.
