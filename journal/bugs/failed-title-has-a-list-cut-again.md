# One failed title had a whole list cut again

Found by a model that read the code, and then shown by a test.

## How it showed

`publish --new-version` of two videos, of which one was missing, cut the other. With the file in place, the same command cut both.

## Cause

A list keeps a bookmark for each title that it has made anew, and drops them at its end. A title's own failure doesn't stop the list, so that counted as the end.

## Fix

The bookmarks stay until a run in which no title fails.

## Test

`TestAListOfNewVersionsGoesOnAfterATitleHasFailed` in internal/publish.
