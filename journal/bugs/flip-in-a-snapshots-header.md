# One flipped bit stopped all backups, and blamed the keys

Found by an independent fault test, by a model.

## How it showed

With a bit flipped in the fingerprint in `snapshot.cbor`, every backup and restore said "a cluster with other keys".

## Cause

The file's digest covers neither the fingerprint nor the format.

## Fix

The latest snapshot is in the folder twice. If a file with the same digest is whole and ours, the other is damaged. A second checksum would not have helped the files that are already written.

## Test

`TestDamageToASnapshotsHeaderIsTakenForDamage`.

## Cost

An older snapshot has no twin. Such a flip there stops only `--keep`, which names the file to delete, as for any damage, but still speaks of other keys.
