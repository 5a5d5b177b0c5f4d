# A tablet forgot a revoked access point at a rotation's third step

Found by an independent test of keys and revocation, by a model.

## How it showed

`tablet-forgets-revoked-ap-at-third-step`: a tablet shunned a revoked access point. After the third step it took that one's own list, from before the revocation, and showed it its credential again.

## Cause

What a retired key signed may be a thief's, so any whole list replaced a list with such a part. Tablets never fetched the whole list at the switch, so every tablet's list had one.

## Fix

No list replaces one that is known to be newer: it must get as far as the newest part whose key is not retired, by itself or with the changes that come with it. Tablets also fetch the whole list at the switch, as access points do.
That left a revocation that a node signs with the old key, after another has signed with the new. It [was mended later](old-keys-revocation-at-the-switch.md).

## Tried and left

Comparing only the whole list's own version would have left a tablet stuck: a sound access point's whole list is as old as the revoked one's, and only its changes are newer.

## Test

`TestNoOlderListReplacesARevocationAtTheThirdStep` in internal/revocation.

## Cost

Each tablet fetches the list of revoked access points once for each rotation, one step earlier than before.
