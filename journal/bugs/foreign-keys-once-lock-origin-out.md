# The origin knew its keys only by the number of their step

Found by an independent test of keys and revocation, by a model.

## How it showed

- `foreign-keys-once-lock-origin-out`: one start with another cluster's `origin.pem` let that cluster's operator in, and recorded its step. The node then refused its own keys at every start.
- `rotation-begun-again-shuts-out-fleet`: a rotation was called off after its first step, and begun again from the earlier copy. Nothing refused, and the switch shut out every device.

## Cause

Only a step's number was on record, so other keys at the same or a later step passed for the cluster's.

## Fix

The catalogue records the ID of the keys at each step that a node serves with, which covers all steps before it. A node whose keys are not on that line refuses to start, before it answers or records anything. `rotate` refuses while any credential is on record at a later step than its folder.
A cluster of an earlier release has no ID on record until its first start with this one. The first fix took that start on trust, so a slip there locked the right keys out for good, as a second test showed in `wrong-keys-at-the-upgrade-lock-origin-out`. Such a node now refuses keys that did not seal its saved revocations.

## Test

`TestANodeRefusesKeysThatAreNotOnItsClustersLine` and `TestANodeWithNoKeysOnRecordRefusesThoseThatDidNotSealItsRevocations` in internal/origin, and `TestRotateRefusesAFolderThatTheClusterHasPassed` in internal/cli.

## Cost

One more row in the catalogue for each step. Whoever loses the `rotation.pem` of a step that was served can't rotate again, as the docs always said.
