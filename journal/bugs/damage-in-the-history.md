# Damage in the history: a crash, a hidden loss and a wrong deletion

The first two were found by independent fault tests, and the others by reading. Each showed in its test before the fix.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| One flipped bit ended a node at each start, out of memory | The manifest was read into as much memory as the archive's directory claimed | No entry may claim more than the file has | `TestNoFlippedBitMakesASmallFileTakeMuchMemory` |
| An export lacked its oldest days, and named nothing | With no `--from`, the period began with the first file that could be read | It begins with the first that is there. A CSV export also says what it covers | `TestTheOldestFileIsNamedAsMissingWhenItIsDamaged` |
| Sound files were deleted for a damaged merge of them | Only the merge's manifest had been read | A file is read whole before anything is deleted for it | `TestSoundFilesAreNotDeletedForADamagedMergeOfThem` |
| Files from a clock that was years ahead never expired | Only the past was looked at | They go once the whole time to keep has been recorded by the present clock. Sooner would let a clock at 1970 delete everything | `TestFilesFromAClockThatWasYearsAheadExpireToo` |

**Cost.** Each voter reads each merge once more.
