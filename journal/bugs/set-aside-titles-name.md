# A set-aside title's name leaked, and another raised its alarm

Found by an independent test of the fixes to the origin, by a model.

## How it showed

After a fork a monitor read an embargoed name in `set-aside-… secret-premiere`. And a withdrawn film called `set-aside-land` had the status report a loss.

## Cause

The new name held the old one, without its dates. The alarm went by the prefix alone.

## Fix

The name is the prefix and 16 digits of the manifest's hash, and the alarm needs just that form.

## Cost

The operator finds the title's own name in a node's log.

## Test

`TestATitleThatAForkHasLostIsSetAside` and `TestATitleThatIsOnlyNamedLikeOneSetAsideRaisesNoAlarm` in internal/keep/origin. Both failed before.

## What is left

The same test killed the surviving node at once after 12 commits, and 3 to 6 of those titles were not set aside. A node notes what it has seen only once a turn of its keeper. A rejoin could read the metadata that it replaces, which has not been tried.
