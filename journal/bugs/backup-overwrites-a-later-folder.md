# An origin that had gone back was backed up over its later self

Found by an independent fault test, by a model.

## How it showed

A lone node's disk was put back from before a withdrawal, a revocation and a new site. `backup --keep 1` exited 0, and dropped the only record of those.

## Cause

Within an era, only titles' version numbers showed that an origin had gone back.

## Fix

The origin must have every entry of the backup's audit log. Their IDs have random letters, so no later activity makes up for them, as it would for a count. Entries that the origin would have archived by now are not compared at this point.

## Test

`TestAnOriginThatWentBackWithAllItsTitlesIsNotBackedUpOverItsLaterSelf`.

## Cost

Such an origin needs a new folder for its backups, or a restore.
