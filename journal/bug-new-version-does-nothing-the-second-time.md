# `--new-version` did nothing the second time

Found by an independent test of the operator's tools.

## How it showed

c202f09c published a master with `--new-version`, and lost its speech. After the upgrade, the same command exited with 0 and cut nothing.

## Cause

So that publishers who share a list cut each title once, an entry with the command's stamp counted as done, however old it was.

## Fix

With `--new-version`, an entry counts as done only if it has changed since the command began, and the stamp names the program's version. A cut that an earlier command left in `--work` is not used.

A new `cut.Recipe` would have kept the same file from mending a title of c202f09c, and done nothing for a new ffmpeg.

## Cost

A list that is run again with `--new-version` is read and cut again in full, also after an interruption. A publisher that joins late does again what was finished before it began. Equal bytes still make no new version.

## Test

`TestEachCommandThatAsksForANewVersionCutsAgain`.
