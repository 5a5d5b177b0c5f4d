# A rollback went unseen once the cluster had made as many changes as it lost

Found by an independent fault test, in two forms.

## How it showed

A lone node's folder was put back to before a purge which a site had confirmed. After 28 changes of another title the site returned, the status said "settled", and the film played on a new tablet.
In the other form, a site that had heard the lost changes was never sent a revocation from after the rollback, and went on serving that operator.

## Cause

Versions of the list were compared by revision alone, and a cluster that goes back gives its revisions again.

## Fix

[A version names its history](../list-history.md), and a fork stops the origin as any rollback does.

## Test

`TestARollbackShowsHoweverFarTheClusterHasGoneOn` and `TestASalvageAfterAForkHasBothBranches` in internal/keep/origin, `TestAForkShowsWhereverItsBranchesHaveGot` in internal/model/withheld, and `TestAVersionThatTheOriginNeverHadConfirmsNothing` in internal/rollout/fleet.

## Cost

A cluster that went on unawares now stops until it is salvaged. One write at each start of a voter, and about 14 bytes in each signed part.
