# A copy of a running tablet's spool lost viewing time

Found by reading the code, by a model, and then reproduced in a test.

## How it showed

A spool was copied after 4 s, and the tablet played 4 s more. If the copy reached the origin first, 4 s were paid for.

## Cause

Both closed a statement with the same number and different times, and the origin took the first.

## Fix

A statement's number is the meter's reading at its end, in milliseconds, and its entries are in the order of watching. The origin counts the part that lies beyond its mark.
Readings begin at 2^24, which tells them from an earlier release's numbers.

## Considered, and left

A key that marks the new numbers: an earlier access point would drop it as it passes the claim on. A copy that knows itself by its inode: a disk image has the same.

## Test

`TestACopyOfARunningTabletsSpoolChangesNoTotal` in tablet, and the seeded `TestCopiesOfARunningMeterChangeNoTitlesTime` in internal/viewing.

## Cost

A mark takes 4 more bytes before packing. An earlier leader counts an overlap twice, where it lost the rest.

## Many changes of title

After 48 changes within one statement, entries were merged out of their order, so an overlap was taken off the wrong title.
Never to merge was no way out: players of two titles at once make an entry for each chunk, and a meter can send only 192 between two of the origin's saves.
A meter for every title would multiply the origin's marks. So only time that would have been merged goes to a side meter of its own title, where order doesn't matter.
A tablet with one passenger and a way to the origin has none. The test is `TestACopyChangesNoTitlesTimeAfterManyChangesOfTitle`.
