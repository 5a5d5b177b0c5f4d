# A revocation that slept through a rotation is lost at a restore

Found by an independent test of the operator's tools, by a model. It is open.

## How it showed

A tablet was revoked after the backup. Every site that knew was off for all three steps of a rotation, and the origin was then restored. The tablet was renewed and served.

## Cause

The sites have the revocation only under the retired key, whose word they and the origin drop.

## Why it is left

A thief of that key can sign the same list. Both recoveries from a leak rely on its being dropped, and one of them is an ordinary rotation. Neither option was built.

| option | why not |
| --- | --- |
| Take only the entries that revoke | A thief's list would lock every operator and device out of the restored origin |
| Let only the site go on refusing | It would keep a thief's revocations for good, and the origin would still serve the tablet |

To show such entries to the operator, who could repeat them, is left to try.

## Test

`TestKnownIssueARevocationThatSleptThroughARotationIsLostAtARestore` in internal/api/revocation.
