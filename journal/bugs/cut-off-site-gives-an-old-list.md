# A cut-off access point gave an old tablet the list from before a revocation

Found by a model, as what [an earlier fix](old-tablet-misses-revocation-at-new-ap.md) had left.

## How it showed

An access point heard of a revocation, and then lost its backhaul. A tablet of release 1d9dda6 visited it, and then joined the revoked one. That repeats on real processes.

## Cause

Such a tablet takes only a whole list. The access point had that list's entries, as signed changes, but only the origin can sign.

## Fix

With each change to the access points' list, the origin sends the signature of the whole new list. The access point adds up the parts that it has, which gives the very bytes that were signed, and checks that before it answers.
It does so only when such a tablet asks. The signature is saved with the change, so it outlasts a restart.

This had been left open because the whole list, sent with each change, can be a megabyte to 12,000 access points. Only its signature needs to travel.

## Test

`TestACutOffSiteGivesAnOldTabletAWholeListWithEveryChange` in internal/origin. On real processes the tablet now shuns the revoked one.

## Cost

About 80 more bytes in a change that names an access point. Each node encodes and hashes the access points' whole list once for each version of it that it hands out.
In return, an old tablet no longer makes an access point fetch the whole list, unless the change came from a node of an earlier release.

## Since removed

Only tablets from before 04da27c ask for one whole notice, and they are no longer served. The signature, the rebuilding and the wait are gone, with their tests, and a request with no `after` gets a 400.
