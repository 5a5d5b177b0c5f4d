# A passing refusal ended a view for good

Found by an independent test of the tablet.

## How it showed

A restored origin refused a sound credential until a site had handed its revocations back. The tablet's begun view stayed refused afterwards, until some other view began.

## Cause

[The bar](held-film-plays-on-a-revoked-tablet.md) stopped every request that could have disproved it.

## Fix

A barred tablet asks the origin again, over cellular, before it refuses a chunk or says that it is not ready.

## Cost

At most one look-up in 5 s, while a player or a probe asks. A refusal may wait 2 s for it. mpv and ffmpeg, which end at the first refusal, must still be started again.

## Test

`TestABanEndsOnceTheOriginAcceptsTheTabletAgain` in tablet. In two earlier tests the origin answered the look-ups of a tablet that it had called revoked, and now refuses them.
