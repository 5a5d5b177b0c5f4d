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
After 48 changes of title within one statement, entries are merged. An overlap may then be taken off the wrong one of those titles, though the sum is right.
