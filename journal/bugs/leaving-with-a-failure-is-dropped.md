# A leaving whose reason was a failure was dropped

Found by an independent test of the operator's tools.

## How it showed

Stays of 15 s that ended in "Disconnected due to link failure" were imported as 40 s.

## Cause

A failure's stem was looked for first, anywhere in the event's words.

## Fix

It doesn't count in words that begin with a leaving. Passing over all after any leaving's stem was wrong: "Association with Bus Stop failed" has one.

## Cost

None.

## Test

`TestAFailureThatOnlyGivesAReasonIsNoFailedAttempt`

An independent test then found "BusMilano failed" read as "no fail". That exception now needs a whole word.
