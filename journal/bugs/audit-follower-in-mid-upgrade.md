# In mid-upgrade, a reader of the audit log gets entries twice

Found by an independent test of upgrades, by a model. It concerned only nodes from before 04da27c, and the code for those is gone.

## How it showed

`audit-follower-in-mid-upgrade`: two of three nodes were upgraded, and a reader followed the log at each node in turn. About one entry in six came twice.

## Cause

[An entry's ID is the revision that committed it](audit-order-differs-from-changes.md), and its key had a guess at that, and a mark. An earlier node takes the key for the ID.
Where the guess was right, the mark put the key just after the ID, so an earlier node gave the reader's last entry again. Where it was too low, an upgraded node did.

## Fix

A key now sorts after the ID of every entry that its node had seen, and before its own ID. An upgraded node that is given a key leaves that entry out.

On real processes a reader took turns at the three nodes, while 300 tokens were given out. Each cell has three runs.

| nodes | one writer: twice | missed | four writers: twice | missed |
| --- | --- | --- | --- | --- |
| all of ad3c5b3 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0 to 2 |
| two upgraded, before the fix | 116 to 122 | 0, 0, 0 | 24 to 32 | 1 to 2 |
| two upgraded, with it | 0, 0, 0 | 0, 0, 0 | 3 to 6 | 0 to 3 |

## What is left

Where two changes overlap, the one with the lower key may commit second. No change to the upgraded nodes can give each entry once then: an earlier node chooses its own keys before it commits, with no condition, and answers by the keys alone.
A reader that it has taken past a key never gets from it what commits there later.

The repeats alone could be removed, each time at a higher price. None of these was built.

| way | why not |
| --- | --- |
| Turn an earlier node's ID into the entry's true one | That node's page is in the order of the keys. Its last entry may have committed after one that the reader has yet to get, so repeats would become misses |
| Write the old keys until every node is upgraded | That is the old order, in which a reader misses entries at every node |
| Until then, also make each write conditional on the log's last entry | Enrolments would spoil each other's transactions, and each node would have to know the others' releases before any logged write |

A reader that keeps to upgraded nodes gets each of their entries once. The changelog has that as a step of the upgrade.

## Since then

Every supported node goes by the IDs, so none takes a key for one. The rule that left out an entry by its key was deleted, with its two tests and the known issue. Keys have the same form, and all stored ones are read.

## Cost

A key has one more character. Keys that are already stored read as before.
