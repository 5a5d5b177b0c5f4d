# The checker took the word of a disk that had since been wiped

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`check-passes-activation-on-a-wiped-disk`: an access point booted empty before a placement was prepared and never verified again, and `check` exited 0.

## Cause

The checker took a verification from any earlier time.

## Fix

A verification from before the preparation stands only if the disk still had the copies afterwards.

The first attempt counted from each placement's own proposal, and 3 of the fault simulation's 200 schedules (seeds 35, 100 and 115) then failed. A placement that supersedes a pending one
takes over its reports of readiness, and in these a disk lost copies between its report and the second proposal. Having the leader wait for new reports cured the three, but under
steady failures a release then never ended (`TestARolloutEndsUnderSteadyFailures`). So the leader is as it was, and the preparation counts from the first of such placements.
That is less than the promise says, so the leader's part is an open bug, which the README lists. The lost copies are not offered, and are filled again.

## Test

`TestAnOldVerificationDoesNotOutlastAWipe` in internal/check.

## Cost

None in the product.
