# A site that has not heard of a revocation lifts the tablet's ban

Found by an independent test of a fix.

## How it showed

The origin refused a tablet as revoked, which barred its held film. Cellular then dropped out, and a film was opened through an access point that took up to 1.5 s to hear of the revocation. The held chunks played again, 3 times of 3. With cellular up, the ban was back in 18 of 18.

## Cause

Any signed answer lifts the ban. One that an access point passes on shows only that this access point has not heard.

## Fix

At first none. Letting only answers over cellular count was [tried in effect](overtaken-answer-lifts-a-ban.md#what-the-first-fix-broke): it leaves a sound tablet barred after a restore's passing refusals.

With [the list](../tablet-and-the-list.md), a ban is the origin's signed entry, and no answer lifts it: only a later entry does. A passing refusal has no entry, and so makes no ban.

## Test

`TestASiteThatHasNotHeardOfARevocationLiftsNoBan` and `TestARefusalWithNoEntryEndsNoViewAndPasses`.
