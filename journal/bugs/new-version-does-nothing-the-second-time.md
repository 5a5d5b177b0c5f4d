# `--new-version` did nothing the second time

Found by an independent test of the operator's tools.

## How it showed

c202f09c published a master with `--new-version`, and lost its speech. After the upgrade, the same command exited with 0 and cut nothing.

## Cause

So that publishers who share a list cut each title once, an entry with the command's stamp counted as done, however old it was.

## Fix

With `--new-version`, an entry counts as done only if it has changed since the command began, and the stamp names the program's version. A cut that an earlier command left in `--work` is not used.

An independent test of that fix found that an interrupted list then began again at its first title, though the command said that it would go on. So a list leaves an empty file in `--work` for each title that is in, and removes them when it ends. The file is named by the stamp, the manifest and ffmpeg's build, so other files or builds still cut again. The origin still reads the copies of a title that is left out.

A new `cut.Recipe` would have kept the same file from mending a title of c202f09c, and done nothing for a new ffmpeg.

## Cost

A list that is run again with `--new-version` is read and cut again in full if it had reached its end, even with some titles refused, or has lost its `--work`. A publisher that joins late does again what was finished before it began. Equal bytes still make no new version.

## Test

`TestEachCommandThatAsksForANewVersionCutsAgain` and `TestAnInterruptedListOfNewVersionsGoesOn`.
