# A node that stopped at once had its restore dated by the next step of the keys

## How it showed

`TestCredentialsFollowTheirModel/seed=0_with_mishaps` failed once on a busy machine, with "tablet/5 is still listed".

## Cause

By reading: a node recorded its keys' step, and with it the step of a restore, in the background after it had begun to serve. The test restores and rotates within milliseconds.
If the stop came first, the next start dated the restore one step later, so a spent revocation stayed listed for one step more. The failure itself was not reproduced.
The same gap let a node serve with keys that were not on record for the next start to be checked against.

## Fix

A node tries that write before it serves. If it fails, as at etcd's quota, the node serves and tries again.

## Test

`TestANodeHasItsKeysOnRecordBeforeItServes`.

## Cost

One read of etcd at each start, and a write if the step is new.
