# A cleared history came back after a passing fault of the disk

Found by an independent fault test.

## How it showed

The spool was read-only or full for 2 s, and a passenger cleared the history. The page showed it gone. After an orderly restart it was back.

## Cause

Bookmarks and languages were saved once, with the request, and never again.

## Fix

A save that fails is handed to a `durable.Saver`, which tries each second and at the stop, as for the tablet's settings. The request still gets its error.

## Cost

None while the disk is sound.

## Test

`TestAClearedHistoryIsSavedOnceTheDiskTakesIt`, which failed before.
