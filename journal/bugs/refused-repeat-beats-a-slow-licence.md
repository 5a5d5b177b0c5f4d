# The refusal of a repeat beat a slow licence

Found by an independent test of [the fix for slow servers](slow-licence-server-fails-beside-a-site.md).

## How it showed

A server took 4.2 s, and refused a repeated request at once, as with one-time tokens. After 3.5 s the player got the 403 of the tablet's own repeat.

## Cause

Any answer over cellular ended the wait for the access point's.

## Fix

Only a licence ends the wait for the other request. The player gets it after 4.2 s.

## Cost

Beside a silent access point, a true refusal takes up to 7.5 s, and took 3.5.

## Test

`TestTheLicenceOfEitherOfTwoRequestsIsTaken` in tablet.
