# A rollback to a chain's end left a site nearly empty

Found by an independent test of [an earlier fix](rollback-over-a-large-release-empties-a-site.md) on real processes, by a model.

## How it showed
A site was down when a large release began, and returned in its chain. The next plan filled it. A rollback then took it from 301 copies to 10, where others had 300, under `settled`.

## Cause
The chain's end had the site's kept lanes as its planned share. With titles of one length none are left, but a longer title's late bands keep theirs. The rollback took any share that was not empty for a plan.

## Fix
The earlier entry's basis says whom its plan was made without, as the active one's does. A rollback empties their planned shares before it refits the plan (`internal/rollout/job.go`).
One that is up is given a share. One that is down stays absent, so its return brings a plan.

## Test
`TestARollbackToAChainsEndFillsASiteThatReturnedInIt` in `internal/faultsim`. Without the fix the site has 14 copies and another 54, whether it is up or down during the rollback.

## Cost
Such a rollback runs the planner's market. A plan that changed nothing while a site was down also counts as made without it: going back there gives the site a new share, or a new plan if it is down.
