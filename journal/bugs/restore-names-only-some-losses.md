# `restore` named only some of the titles that had lost chunks

Found by an independent test of backup and restore, by a model.

## How it showed

`restore-names-only-some-losses`: three titles lost their chunks, and one was named.

## Cause

The error listed the first 20 objects.

## Fix

It has a line for each title, with the remedy. A lost manifest is named by its title too.

## Test

`TestRestoreNamesEveryTitleThatHasLostSomething` in internal/origin.

## Cost

None.
