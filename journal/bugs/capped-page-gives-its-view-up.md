# The page gave up a view that needed only an access point

Found by an independent test of the passenger's page, by a model.

## How it showed
At the cellular cap, with the origin stopped, a gap of 100 s ended the film for good. Back in range, the page said that it was waiting for roadside Wi-Fi.

## Cause
The page kept its view only after a failure with no status. A chunk's 503 made it begin a new one, which needs the origin. `Roadside-Cause` was `cap` even with an access point in range.

## Fix
A chunk's 503 has the cause too, and the page keeps its view for `connection` and `cap`. The cause is `cap` only out of range.
At first a chunk that the spool couldn't take had the cause `connection` too, so the page waited for ever (`page-hides-a-spool-that-cant-be-written`, found by a test of the fix). It now has `tablet`.

## Test
`TestThePageKeepsItsViewWhileAChunkCantBeHad` in `tablet`, in Chromium, and `TestAChunkThatTheSpoolCantTakeBlamesTheTablet`. Each fails without the fix.

## Cost
None.
