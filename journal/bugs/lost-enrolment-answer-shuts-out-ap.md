# A lost answer to an enrolment shut an access point out

Found by an independent test of keys and enrolment, by a model.

## How it showed

`lost-enrolment-answer-shuts-out-ap`: a working access point was given a new token, and its backhaul dropped just as the origin answered. Its old credential had been ended, and the token was refused as used.

## Cause

The origin answers a used token again for the same key, but each attempt made a new key, and none saved it.

## Fix

`trust.Application` saves the key and the token beside the credential before they are sent, and keeps them until the credential is saved or the token is refused.
An access point takes it up at its next start, even without the token. `credentials enrol` uses it too, in place of an empty file that blocked a retry after a kill (`interrupted-enrol-blocks-its-retry`).

## Test

`TestAnEnrolmentWhoseAnswerIsLostShutsNobodyOut` in internal/fleet.

## Cost

One synced file for each attempt. It is as secret as the credential.
