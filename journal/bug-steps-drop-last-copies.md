# A release in steps drops last copies, and fetches them again

Open. Found by an independent test of rollouts on real processes, by a model.

## How it showed

With no fault, 376 chunks that had copies before and after a release had none in between. In the model, a town of 150 titles doesn't show it, and one of 620 does.

## Cause

By reading, each step fits its cut-offs afresh. Those that rise do so at once, and those that fall wait for the end. A step guards only the last copies that its own plan places.

## A fix to try

Guard the last copies that the release's end wants, in every step. None has been tried.

## Test

`TestKnownIssueAStepDropsLastCopiesThatTheEndWants`.
