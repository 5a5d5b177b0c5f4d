# A revocation that slept through a rotation was lost at a restore

Found by an independent test of the operator's tools, by a model.

## How it showed

A tablet was revoked after the backup. Every site that knew was off for all three steps of a rotation, and the origin was then restored. The tablet was renewed and served.

## Cause

The sites have the revocation only under the retired key, whose word they and the origin drop.

## Fix

The third step fetches the origin's list, sealed by the new key, and puts it into `origin.pem` and `rotation.pem`. A restored origin takes it in before it serves, as it would from a device.
No retired key gains any trust. The forced rotation after a leak fetches nothing, and retires the seal of any list that the keys have.

| option | why not |
| --- | --- |
| Take a retired key's entries if they only revoke | A thief's list would lock every operator and device out of the restored origin |
| Let only the site go on refusing | It would keep a thief's revocations for good, and the origin would still serve the tablet |
| Trust a key that was retired without `--force` | One recovery from a leak is just such a rotation |

## What is left

The keys lack the revocation if the third step was forced, came after the restore, or was taken with c202f09c. Its only trace is then a list under the retired key.
A thief of that key can give a sleeping site the same bytes, with the same backup and keys at the origin. So no rule can take the one and drop the other.

## Cost

The two files grow with the list. Operators have one more route, `/v1/keys/revoked`.

## Test

`TestARevocationFromBeforeARotationOutlivesARestore`, which failed before, and `TestAForcedRotationLeavesAThiefsRevocationsInTheKeysBehind`, in internal/rollout/fleet.
What is left is `TestKnownIssueARevocationThatSleptThroughARotationIsLostAtARestore` in internal/api/withhold.
