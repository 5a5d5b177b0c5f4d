# A licence request that hung was not repeated

Found by an independent test of [the fix for slow servers](slow-licence-server-fails-beside-a-site.md), which had caused it.

## How it showed

Only the access point had a `--licence-server`. That server left one request unanswered, and would have answered a repeat. The player got a 503 after 7.5 s, where c202f09c gave the licence after 4.0 s.

## Cause

The tablet now waited 7 s for the access point, and repeated a request meanwhile only over cellular. With cellular alone it had never repeated one that hung.

## Fix

A request that is unanswered after 3.5 s is repeated by whichever way the tablet has then, and both are heard. The licence comes after 3.5 s.

## Cost

A server that takes over 3.5 s is asked twice, and may charge twice.

## Test

`TestTheLicenceOfEitherOfTwoRequestsIsTaken` in tablet.
