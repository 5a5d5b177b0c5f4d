# The status named a retired site among the slow or small

Found by an independent fault test.

## How it showed

A site was retired and drained, and stayed switched on. After a later repair the status said that the missing copies were ones "that only the slow or small could take", and named it with the one small site.

## Cause

A retired site has a disk of 0 in the planner's input, so the planner lists it as exempt. The count of missing copies left out sites that have no share, but the list of names did not.

## Fix

The names and the count leave out the same sites.

## Cost

None.

## Test

`TestARetiredSiteIsNotNamedAmongTheExempt`, which failed before.
