# An answer that a purge had overtaken revived a held film

Found by an independent test of the tablet, by reading. A second showed what the first fix had left.

## How it showed

A look-up from before a purge came after one that showed the purge, and the held film played again. On the real programs, one answer was held back while the title was withdrawn and purged within the same second.

## Cause

Any answer that was not a lease's counted as the latest.

## Fix

The first fix went by dates: a live answer revives a version only if it is of a later era, or not dated before the purge was shown. That was not enough. Dates are in seconds, and by several nodes' clocks.

Now a question also remembers how far the answers had got when it was asked. Its own answer revives nothing if one that has come since shows that version purged, or shows a purge in a later era.

Two simpler rules were thought through and not built. To refuse every tie of dates, or every answer that overlaps a purge's, would bar a title that is published again at once under a number that a restore has freed.
To note the order only when the tablet's record changes would miss a purge of such a number.

## Cost

A few words of memory for each answer that shows a purge, while an earlier question is open. The saved file is as before.

## Test

`TestALiveAnswerThatAPurgeHasOvertakenBringsNothingBack` and `TestALateAnswerLiftsABarOnlyIfItIsLaterThanThePurge` in tablet.
