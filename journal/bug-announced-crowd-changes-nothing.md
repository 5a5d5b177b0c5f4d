# An announced crowd changes nothing

Open. Found by an independent test of rollouts on real processes, by a model.

## How it showed

A crowd was announced at one site of 30. The leader planned, kept the old placement, and said `settled`.

## Cause

A plan goes out only if it cuts the whole city's miss share, which takes airtime to be plenty.

## A fix to try

Tell the planner that the plan is owed, as it is told of a resized disk. None has been tried.

## Test

`TestKnownIssueACrowdAtOneSiteChangesNoPlan`.
