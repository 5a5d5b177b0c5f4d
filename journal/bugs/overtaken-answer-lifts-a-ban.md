# An answer that a revocation had overtaken lifted the ban

Found by reading, in a search for the mistake behind [a purged film's revival](overtaken-answer-revives-a-purged-film.md).

## How it showed

In a test, the answer to a look-up came after the origin had refused the tablet as revoked, and lifted the ban. Held chunks would then play until the next call over cellular.

## Cause

Every answer lifted the ban, whenever it had been asked for.

## Fix

An answer lifts it only if no refusal has come since the look-up was sent.

If one has, the tablet asks once more over cellular, and by the answer's own way only if that gives no word.

## What the first fix broke

It did not ask again. An independent test then had a restored origin give passing refusals over cellular, which dropped out while an access point answered. The view began, and got no chunk: only a look-up over cellular could end the ban.

The second fix asked again by the same way. An access point that had not heard of a revocation then lifted the ban while cellular was up, in 13 of 14 tries.

## Cost

A look-up that overlaps a refusal takes one or two more round trips, of at most 2 s each.

## Test

`TestAnAnswerThatARevocationHasOvertakenLiftsNoBan`, `TestCellularSettlesAnAnswerThatOverlapsARevocation` and `TestAnAnswerThatOverlapsAPassingRefusalLiftsTheBan` in tablet. Each failed before its fix.
