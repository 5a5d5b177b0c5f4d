# An enrolment's key came back after a power cut, and went into another name's credential

A lead from an independent test, by a model, then shown on a copy of a mounted disk's image.

## How it showed

`credentials enrol` ended well, and the power was cut. `FILE.pending` was there again. The credential was moved away and another name was enrolled to the same `FILE`: both had one private key.

## Cause

The removal was not synced, and an enrolment takes up the key of one that has not ended. An access point was spared, since it writes another file in that folder afterwards.

## Fix

The folder is synced after the removal. A command that is killed between saving the credential and that sync still leaves the file, but has not reported success.

## Test

`TestTheEndOfAnApplicationIsSynced` in internal/trust.

## Cost

One sync for each enrolment.
