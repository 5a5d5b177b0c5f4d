# A revoked tablet named a wrong cause after a rotation

Found by an independent test of the last fixes.

## How it showed

A tablet was revoked, and the keys were then rotated. A new view waited 7.5 s, and was told that the tablet had no credential.

## Cause

A tablet that is behind the keys waits out refusals, since its renewal ends them. This one's renewal had been refused with a 403, which names the revocation. But each look-up's 401 then took that refusal's place.

## Fix

While the tablet is banned, it does not count on a renewal, and a 401 does not replace the refusal that it has.

## Cost

If the 403 was only passing, views are refused sooner until the renewal is tried again. They were refused before too.

## Test

`TestARevokedTabletThatCannotBeRenewedIsToldSo` in tablet.
