# A revocation that the old key signed during the switch was forgotten

Found by a model that read the code while mending its neighbours, and shown by the tests below.

## How it showed

One node had switched keys, and another, which had not, signed an access point's revocation. After the third step the revoked one showed a tablet its own older list, under the new key, and was trusted again.

## Cause

What a retired key signed may be a thief's, so any list under the new key overruled it, however old.

## Fix

A notice says at which step it was signed. It overrules only keys that were retired by then, since only such a list is sure to have every true entry of theirs. Devices fetch the whole list again at the third step, so that a thief's entries still go.

## Test

internal/revocation/rotation_test.go, and the move `revokeAtTheSwitch` of `TestCredentialsFollowTheirModel`.

## Cost

One more whole list for each device in a rotation. Notices have the field `SignedAt` from the first step on, which earlier releases ignore. Lists that an earlier release's origin signed are taken as before.
