# The checker took the word of a disk that had since been wiped

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`check-passes-activation-on-a-wiped-disk`: an access point booted empty before a placement was prepared and never verified again, and `check` exited 0.

## Cause

The checker took a verification from any earlier time.

## Fix

A verification from before the preparation stands only if the disk still had the copies afterwards.

It counts from each placement's own proposal. With that, 3 of the fault simulation's 200 schedules failed, which was [the leader's fault](superseding-activates-on-old-reports.md).

## Test

`TestAnOldVerificationDoesNotOutlastAWipe` in internal/check.

## Cost

None in the product.
