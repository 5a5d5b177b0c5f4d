# A cluster that was killed at its founding never started

Found by an independent test of the origin, by a model.

## How it showed

`killed-at-founding-never-starts`: all three nodes were killed just as etcd had made its log. They then waited for a leader for ever.

## Cause

etcd makes its log first, and writes the members into it afterwards. On a log that exists it ignores the members that it is given.

## Fix

A founder that has never had a majority, and whose log has nothing committed, goes back to its pledge and discards etcd's files. It can't have voted.
To the rule for starting that is a founder rolled back to its pledge, which the search covers.

## Test

`TestFoundersThatWereKilledBeforeTheirFirstEntryFoundAgain` in internal/origin. On real processes, 184 foundings with random kills all came up.

## Cost

None.
