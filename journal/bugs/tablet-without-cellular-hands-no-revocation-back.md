# A tablet with no cellular handed no revocation back

Found by an independent test of the operator's tools, by a model.

## How it showed

`tablet-without-cellular-hands-no-revocation-back`: only a tablet with no `--origin` still knew that an access point was revoked. The restored origin let that access point in.

## Cause

A tablet handed lists back only through its own client of the origin.

## Fix

A tablet with no such client hands them to the access point in range, which checks the signature and passes them on.

## Test

`TestAnAccessPointPassesOnWhatATabletHandsBack` in internal/fleet.

## Cost

A new route at access points. An older one answers 404, and the tablet tries the next.
