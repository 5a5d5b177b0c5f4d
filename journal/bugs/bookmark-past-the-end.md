# A bookmark past the end sent the passenger back to the list

Found by an independent test of the tablet, by a model, and reproduced in a test.

## How it showed

A title was published again, shorter than the place at which it had been left. The page opened it, and closed it at once.

## Cause

The player began at the end, and the page leaves a film that has ended.

## Fix

Once the playlist gives the length, a place at or past it becomes the start. The languages stay.

## Test

`TestABookmarkPastTheEndBeginsTheTitleAgain` in tablet.

## Cost

None.
