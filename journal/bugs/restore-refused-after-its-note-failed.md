# A restore that could not write `restore.incomplete` could not be run again

Found by [the test that spoils each kind of file](../disk-kinds.md), once that restored a damaged backup.

## How it showed

The disk was full just as a restore that lacked a chunk wrote its note. The next restore into that folder was refused, as if a node had used it, even from a whole backup.
A read error in `restore.cbor` gave the same refusal, with no word of the error.

## Cause

The note was written after the catalogue had been staged, so a failure or a kill between the two left one that passed for whole.

## Fix

The era is added to the note first, as an identity is to `restore.attempts`, and one type now keeps both. The note lists eras, since with only the newest, a second restore that then failed to stage would disown the first's file.
The refusal gives any read error.

## Test

`TestEachKindOfFileThatAnUnfinishedRestoreWrites` in test/disks. It failed before for a full disk and for a failing one.

## Cost

None. A note with one era reads as before.
