# A site whose `catalogue` file hung neither started nor filled

Found by [the test that spoils each kind of file](../disk-kinds.md), once that opened the catalogue. The third form was found by reading.

## How it showed

- With the file's read hanging, the site never started, and logged nothing.
- With its write hanging, the site took no order, so no placement became active.
- After a start that could not read the file, a closing left it in place. The next start, with the origin away, would have let anyone watch.

## Cause

The read had no guard. The goroutine that takes orders also repeated failed saves, behind the lock of the write that hung. A file that could not be read was taken for absent, so a closing seemed to change nothing.

## Fix

A start waits 5 s for the file, and then keeps the catalogue closed until it hears the origin. A `durable.Saver` of its own repeats saves, as for the site's other small files.
After any read or write that has failed, the origin's word is written whatever the file was thought to say. The word is still saved before it is in force, unless the disk hangs.

## Test

The trial `site catalogue` and `TestASiteFillsWhileItsNoteOfAnOpenCatalogueHangs` in test/disks, and `TestAClosingReplacesAFileThatTheStartCouldNotRead` in internal/offer/agent.

## Cost

A site whose disk takes over 5 s for that file refuses tablets with no credential until it reaches the origin.
