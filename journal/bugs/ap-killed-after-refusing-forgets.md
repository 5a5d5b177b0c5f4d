# An access point forgot a revocation that it had acted on

Found by an independent test of keys and revocation, by a model.

## How it showed

`ap-killed-after-refusing-forgets`: an access point refused a revoked credential, was killed at once, started without the origin, and let the credential in. The project's outside check had seen this, and had been changed to stop the access point in order.

## Cause

The ledger put a list in force, and then wrote it. A full disk had the same effect with no race.

## Fix

The ledger saves first, and puts entries in force in one place, `enforce`. A disk that hangs puts that off by a second, and one that fails not at all.
When the disk refuses a new entry, an empty file marks the saved list as behind, and an access point that starts with the mark lets nobody in until it has the origin's list. The outside check kills the access point again.
A read-only disk takes no mark. For that, see [the spare copy](revocation-that-no-file-could-note.md).

## Tried and left

The first fix still passed a list on to tablets before it was saved, and the outside check, which goes by that, failed now and then. Only what is in force is passed on.

## Test

`TestARevocationIsOnTheDiskBeforeItIsInForce` and `TestAListThatTheDiskRefusedIsNotTakenForWholeAfterARestart` in internal/revocation.

## Cost

A revocation takes effect two synced writes later. An access point whose disk was full at a revocation, and which restarts while the origin is away, serves nobody until it is back.
