# An enrolment token outlived its 30 days under a wrong clock

A lead from an independent test, by a model. Another model showed it on real processes.

## How it showed

`token-outlives-30-days`: a token from a node whose clock was ten years ahead gave an operator's credential 400 days later. A node that had started in 1970 took a token that was 40 days old.
A token that is issued in 1970 has expired once the clock is set, and the refusal says so.

## Cause

Only the end of a token's life was compared with the clock.

## Fix

A token is taken only within its life, less a day's slack at the start. Before that, one of two clocks is wrong, and the node gives both dates.
It answers 503, so that the client keeps its key and tries another node. A 403 would have made an access point give up a sound token.

## Test

`TestATokenIsTakenOnlyWithinItsLife` in internal/origin/catalogue.

## Cost

A node whose clock is unset enrols nobody with a token from a right clock. A token from a clock that was ahead is good for 31 days when its date comes, unless its name has enrolled or its tokens were voided.
A clock that is wrong, but within a token's life, still takes it.
