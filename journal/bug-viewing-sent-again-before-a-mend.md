# Viewing that is sent again before a mend counts twice

Open. Found by an independent test of the fixes to lost blobs.

## How it showed

A lone node lost a month's totals and the meters' marks. A tablet with no receipt yet sent its 20 s again. After `mend`, the month had 40 s.

## Cause

Without the marks, a repeat looks new. The lost month is set aside and later added, but the marks are simply replaced.

## A fix to try

While the marks are lost, keep each unknown meter's first claim apart, and drop what mended marks cover. That record needs a bound, since the marks may never come back. Refusing claims meanwhile would stop all counting where there is no backup. Neither has been tried.

## Test

`TestKnownIssueViewingThatIsSentAgainBeforeAMendCountsTwice`.
