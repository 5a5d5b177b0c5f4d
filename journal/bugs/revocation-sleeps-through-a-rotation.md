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

## A forced third step

The keys lack the revocations if the third step was forced. Their only trace is then a list under the retired key, and a thief of that key can give a sleeping site the same bytes. No rule can take the one and drop the other.

We first left that open. But the origin does know that it can't know: a key has been retired since its backup, and its keys carry no list. It now renews no certificate of a retired authority, of any role, until the operator has repeated the revocations and run `credentials vouch`.

| option | why not |
| --- | --- |
| Refuse for good | Each recovery from a leak would need a token for every device |
| Let `reopen` stand for that word | It is given to get views going, with no thought of this |
| A flag of `restore` | The revocations can be repeated only once the origin runs |

## What is left

A rotation that ends after the restore, while every device that knows of the revocation is still off. The origin has served the revoked device all along, so no rule on renewals helps.

## Cost

The two files grow with the list. Operators have two more routes, `/v1/keys/revoked` and `/v1/keys/vouch`. A recovery from a leak takes one more command, and the fleet is shut out until then.

## Test

`TestARevocationFromBeforeARotationOutlivesARestore`, which failed before, and `TestAForcedRotationLeavesAThiefsRevocationsInTheKeysBehind`, in internal/rollout/fleet.
The forced step is `TestAnOriginThatIsRestoredFromBeforeAForcedRotationRenewsNobodyUntilVouchedFor` there.
What is left is `TestKnownIssueARevocationThatSleptThroughARotationIsLostAtARestore` in internal/api/withhold.
