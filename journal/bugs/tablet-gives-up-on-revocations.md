# A tablet gave up on a list of revocations too soon

Suspected by a model that read the code, and shown by the tests below.

## How it showed

A list that took over 3 s never arrived, and a failed download was not repeated while the tablet stayed at that access point. A tablet whose cellular failed handed nothing back to a restored origin.

## Cause

Both ways had 3 s for the whole transfer, one attempt, and one route.

## Fix

The clients' own limits on silence apply. A failed download is repeated every 5 s, one at a time. A list that cellular doesn't take goes through the access point.

## Test

tablet/revocations_test.go.

## Cost

None.
