# A purge forgot a title's dates

[A check of the embargo](../embargo-check.md) found it, and a recorded run saw it 8 times. A wrong file under embargo is withdrawn and purged, the right one is published with no dates, and it opens at once.

The purged entry kept only its numbers. It now keeps both dates, as a withdrawn one does, and so does its grave. Graves are arrays of three, which the previous release would not read with more, so the dates have a table of their own.

It costs about 20 bytes in etcd for each purged title with dates. A title that was purged after its licence ended needs a new `--until`, or `none`, to open again. `publish` warns of that.

`TestAnEmbargoOutlivesAPurgeAndABurial` in internal/keep/origin shows it.

A restore also undoes a later postponement. Nothing that survives knows of that, so `restore` names each title that was under embargo at the backup, and when it opens: `TestARestoreSaysWhichDatesItMayHaveUndone`.
