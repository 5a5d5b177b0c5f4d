# A film whose key changes hangs on the page

Open. Found by an independent test of views on real processes, by a model.

## How it showed

It froze at the change, and the page said that it was waiting for a connection.

## Cause

The playlist has one key tag, and the page doesn't listen for `waitingforkey`. The test sends that event itself, and has no such film.

## A fix to try

Refuse such a package at its publishing, and have the page name the cause. None has been tried.

## Test

`TestKnownIssueThePageWaitsForAKeyThatIsNotComing`.
