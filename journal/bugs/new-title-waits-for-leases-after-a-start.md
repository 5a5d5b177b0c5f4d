# With leases, a new title waited a term at a node that had just started

Found by a model that read the journal against the promise that new titles don't wait.

## How it showed

After a node's restart under a term of an hour, a first publish was to be acknowledged an hour later.

## Cause

A node that starts can't know which titles have just changed, so it waited for all.

## Fix

A title's entry counts its changes, through a purge too. With one at most, any lease has it as it is or not at all, so nothing is waited for.

A restore breaks that: a lease may have a lost title of the same name. So a node that has outwaited those leases notes the era in the term's record, and only then does the rule hold again.
Without that note, a cluster that was restored once would have kept the wait for good.

## Cost

One optional number in that record, and one write after each restore.

## Test

`TestANewTitleWaitsForNoLeaseAtANodeThatHasJustStarted`, which failed before, and `TestANewTitleWaitsOnlyForTheLeasesOfASalvagesLostTitles`, in internal/keep/origin.
`TestAReadingAnewCostsAWaitForLeasesOnlyIfItFindsAChange` saw its wait by publishing a new title, which was this bug. It now asks for a title that has changed.
