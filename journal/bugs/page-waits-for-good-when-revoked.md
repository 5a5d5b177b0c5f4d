# The page of a revoked tablet waited for a connection

Found by an independent test of the clients, by a model.

## How it showed

`page-waits-for-good-when-revoked`: a tablet with no cellular was revoked in mid-film. `/readyz` said so, but the page said that it was waiting for a connection for all 200 s.

## Cause

An access point's refusal ended only ffmpeg's wait. A browser gave up at 10 s, and its retries got filler and were cut at 30 s, so the cause never reached it.

## Fix

A tablet that is shut out refuses any stock player's chunk [when it would refuse a purged one](page-waits-for-good-on-a-purged-film.md). The same case then named the tablet 21 s after the revocation.

That caused `stale-ap-ends-shakas-film`, which another independent test found: a sound tablet passed an access point that had missed its new enrolment, and Shaka got a 503 in the gap that followed. An access point's refusal now ends waits only for 2 s after it was last given. `TestAnAccessPointsRefusalEndsNoWaitLongAfterItWasLeft` shows it.

## Test

`TestABrowsersRetryIsToldOfARevocationBeforeAnyFiller` in tablet.

## Cost

If an access point has not heard that a tablet was enrolled again, a missing chunk gets its 503 when it is overdue, and not after 30 s, while that one is in range. Held chunks still play.
