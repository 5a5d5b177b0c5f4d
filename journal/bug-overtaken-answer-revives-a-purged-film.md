# An answer that a purge had overtaken revived a held film

Found by an independent test of the tablet, by reading.

## How it showed

It was not seen on the real programs. In a test, a look-up from before a purge came after one that showed the purge, and the held film played again.

## Cause

Any answer that was not a lease's counted as the latest.

## Fix

A live answer revives a version only if it is of a later era, or not dated before the purge was shown.

## Cost

None.

## What is left

Dates are in seconds, so an answer from the same second still counts. An independent test showed that on the real programs: `TestKnownIssueALateAnswerOfAPurgesOwnSecondRevivesAHeldFilm`.
No further fix has been tried. The tie could go by which question the tablet asked first.

## Test

`TestALiveAnswerThatAPurgeHasOvertakenBringsNothingBack` in tablet.
