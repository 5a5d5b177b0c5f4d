# A repair went round for good

Found by an independent run of the simulator, by a model.

## How it showed

In a street city of 60 access points, four lost power and one kept a tenth of its backhaul. From 1,580 s on, a placement of one or two chunks was activated every 9 s, without end.
That was about one generated city in 200. With up to five more slow sites it is one in 17.

## Cause

A full disk that lacks a common chunk hands another to a disk with room, and is to take the missing one in the next round. Any move counted as work, and the leader went on until the planner found none.
[We had thought](../repair.md#1-a-cut-off-is-too-coarse) that one chunk for each missing copy could not pass to and fro. There were two ways:

- The next round did not use the room for the missing copy, but handed the same chunk into it. In the first city it went round three sites, one of them slow.
- In city 79, every other round was superseded, and the next fetched as much again. We read that as chunks handed to a slow site which was then let off, and put back since the giver had dropped them. The proposals led to a gain, and the activations did not.

We knew only of the first, until the sweep below failed the first fix.

## Options

`TestRepairEnds` cuts seeded street cities of 30 to 69 access points, with full disks and up to six backhauls at 2% to 30%. A repair counts as endless at 150 placements or a day.
These are its first 100 cities. The sums are over the 96 that ended in every form.

| form | endless | placements | copies short at the end |
| --- | --- | --- | --- |
| as it was | 4 | 958 | 56,178 |
| the planner works out the next two rounds, and makes room only if they lower what is missing | 1 | 946 | 56,177 |
| **three rounds may make room for each new low of what the active placement lacks** | 0 | 958 | 56,178 |

Looking ahead needs no memory, and spares the fleet some useless switches. But it judges proposals, so it missed the second way, and it plans up to four times for one round. The commit 1666ac1 has it.
Counting goes by what became active, and changed none of the sums. Building both would have saved about 1% of the placements.

The count is kept by stage. With one for all, early chunks that can't be placed would use up the rounds that the bulk needs to drop its extra copies.
The measure counts the exempt sites too, so it doesn't move when one stalls.

## Result

| 1,000 cities | endless | reach their targets | most placements of those that end |
| --- | --- | --- | --- |
| at 04da27c, with only the test added | 58 | 435 | 50 |
| now | 0 | 435 | 73 |

The rest end in a shortfall: two cities in three may lose more than the reserve covers. The checker found no violation in any.

## The checker

`check` has its own count. From the 20th placement for one plan and one set of confirmed sites it counts what is missing, every tenth time, and fails 30 without a new low. On the history of the first city it fails at placement 55.
To look for a placement that comes again would have been cheaper, but passes a repair that wanders. `TestARepairThatDoesNotEndIsAViolation` has both kinds.

## What is left

The count began again with each new leader, or when a site crossed the line to slow. That is [fixed](bound-on-futile-rounds-starts-again.md).
Rounds that ask for copies and get none, as when the origin lacks a chunk, move nothing. They are [retried by design](../../docs/rollout.md#when-a-step-ends), and the checker passes them.
