# In a tie of clocks, five more things went by one of them

Found by a model that read the code after [an earlier fix](tied-clocks-open-a-replaced-version.md). They were shown by tests, and not on real processes.

## How it showed, and the fix

One voter is away, and the other two clocks disagree.

| fault | now |
| --- | --- |
| A leader that was ahead named embargoed titles to monitors, and could put them in a plan's first stock list | It goes by the earlier clock |
| A node that was behind dated a purge's record so that it was dropped at once, and one that was ahead dropped any | It is dated by the later, and dropped by the earlier |
| A node that was behind enrolled an expired token | 503, if the clocks differ on it |
| A pass that was renewed for a rotation got the earlier clock's date, and so ended early for good | 503, if that date is before the old pass's |
| A voter that was stopped for its wrong clock went on voting, and made a majority with the next wrong one | Its reading lapses after 3 s of silence, if it was outvoted. A right one still settles ties |

For the last I first let the departed voter's median vote in its place. That is wrong where two clocks were wrong when it left, and one has since been set right.

## Cause

Each read the node's own clock, or took a tie for settled.

## Cost

A tie can put off a renewal or an enrolment. A purge's record stays longer, by as much as the later clock was ahead.

## Test

internal/keep/origin/ties_test.go, `TestAWrongClockThatHasLeftMakesNoMajorityWithALaterOne`, and `TestAMonitorLearnsNoNameFromALeaderWhoseClockIsAheadInATie`.
