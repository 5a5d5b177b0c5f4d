# Settings that a tablet's disk refused once were never saved

An independent fault test found it. The disk was read-only for a second as an age limit came. Two minutes later the tablet restarted, and played a barred film.

The save was tried once, at each change. `durable.Saver` now tries each second, and once more at a stop. A stale file no longer lets a view begin either, since [the look-up has the settings](../settings-with-each-view.md).

We read all else that a tablet recalls:

| file | after a failed save |
| --- | --- |
| renewed passes | Was never tried again. It has a `Saver` now |
| the list of titles | Was not tried again until it changed. Now each look-up of it tries |
| keys, revocations, the placement's record | Were tried again already |
| a lease's catalogue | Only spares a download |

`TestSettingsThatTheDiskRefusedAreSavedLater` in tablet shows it.
