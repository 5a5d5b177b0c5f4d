# A round trip of over 2 s brought nothing

Found by an independent test of the tablet's changes, by a model.

## How it showed

`round-trip-over-two-seconds-brings-nothing`: at 2.5 s the player got a 503, while all three origin nodes answered every request.

## Cause

Each node had 2 s to begin its answer. That grew only within one call, and a tablet's calls try each node once.

## Fix

A tablet's client gives a node four times as long as the last answer took, or as the last failed round waited, from 2 s to 16 s.

## Test

`TestTheWaitForANodeFollowsASlowLink` in internal/originapi.

## Cost

Learning costs one round: the first chunk took 11.5 s. After a tunnel or a slow answer, a silent node can hold one request for up to 16 s in place of 2.
