# The nightly backup's credential followed no rotation

Found by an independent reading of the manual, by a model.

## How it showed

The unit can't write to `/etc`. So each run renewed the credential in memory, warned, and left a file that still trusted the retired keys. `roadside keys` counted it as up to date.

## Cause

A command follows a rotation by rewriting its credential's file.

## Fix

The unit uses a copy in a folder of its own, off the backup's disk. A credential that is installed anew replaces the copy.

## What is left

`roadside keys` goes by the last renewal. So it can't tell that a command with some other read-only file has not kept one. That command warns.

## Test

`TestTheBackupsUnitCanRewriteItsCredential` in internal/cli.

## Cost

The new unit must be installed.
