# A title that closed as a view opened gave 503 after a wait

Found by an independent recorded check.

## How it showed

A title was withdrawn between a tablet's look-up and its request for the manifest. The tablet asked again for 7.5 s, and then blamed the connection.

## Cause

It showed a pass for the manifest only if the view began by a lease.

## Fix

After a 404 it shows the look-up's pass, and the view begins. The first request still has none, since only such a one may share an access point's copy.

## Cost

None, unless the title has closed.

## Test

`TestAViewBeginsByItsPassIfItsTitleClosesAfterTheLookUp` in tablet.
