# The page of a revoked tablet waited for a connection

Found by an independent test of the clients, by a model.

## How it showed

`page-waits-for-good-when-revoked`: a tablet with no cellular was revoked in mid-film. `/readyz` said so, but the page said that it was waiting for a connection for all 200 s.

## Cause

An access point's refusal ended only ffmpeg's wait. A browser gave up at 10 s, and its retries got filler and were cut at 30 s, so the cause never reached it.

## Fix

A tablet that is shut out refuses any stock player's chunk [when it would refuse a purged one](bug-page-waits-for-good-on-a-purged-film.md). The same case then named the tablet 21 s after the revocation.

## Test

`TestABrowsersRetryIsToldOfARevocationBeforeAnyFiller` in tablet.

## Cost

If an access point has not heard that a tablet was enrolled again, a missing chunk gets its 503 when it is overdue, and not after 30 s, until another accepts the tablet. Held chunks still play.
