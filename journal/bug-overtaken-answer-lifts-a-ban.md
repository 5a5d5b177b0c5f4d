# An answer that a revocation had overtaken lifted the ban

Found by reading, in a search for the mistake behind [a purged film's revival](bug-overtaken-answer-revives-a-purged-film.md).

## How it showed

In a test, the answer to a look-up came after the origin had refused the tablet as revoked, and lifted the ban. Held chunks would then play until the next call over cellular.

## Cause

Every answer lifted the ban, whenever it had been asked for.

## Fix

An answer lifts it only if no refusal has come since the look-up was sent.

## Cost

If a refusal was only passing, and overlapped an answer, the ban lasts until the next look-up. A request for a chunk makes one, at most every 5 s.

## Test

`TestAnAnswerThatARevocationHasOvertakenLiftsNoBan` in tablet.
