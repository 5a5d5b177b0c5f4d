# The manual's recipe deletes the history's only copy

**Found by** an independent test of the manual. After a restore, the timer's next run emptied the copy.

**Cause.** The recipe had `rsync --delete`, so that the copy would expire, and a restored origin begins with an empty folder.

**Fix.** The recipe only adds files, and expires them by age. With `--ignore-existing`, a file that goes bad at the voter can't replace its copy either. A timer that was set up from release 6's manual must be changed by hand: the only way to stop it from here would be to rename the folder, which would stop the copying too.

**Test.** `TestTheManualsCopyOutlastsARestoreOfTheOrigin` runs the manual's own lines.

**Cost.** The copy keeps files that have since been merged.
