# With five nodes, a forgotten vote could elect a leader that lacked a title

Left open by [the fix for three nodes](forgotten-vote.md). Shown by the search, once a model had extended it.

## How it showed

A candidate gets one vote, and is paused or cut off. The voter is rolled back, and starts on the word of the other three, who are still in the earlier term. It acknowledges a title with two of them.
The third lacks that title, and gives the candidate its third vote. The vote need not be delayed: it is enough that the candidate still counts it. This was not staged on real processes.

## Cause

A majority showed that it was at work by a read, which leaves its logs no longer than the candidate's. The search had whole terms only, and there a majority's word always came with a write.

## Fix

With more than three nodes, a majority commits a write before it gives its word. Each of its nodes then refuses the candidate, which needs one of them.
I had thought that only waiting for every node would do.

The search now has an election that stays open over other moves, reads, and rollbacks that lose only a vote. It has one such election at a time.

## Test

`TestSearch` in internal/origin/member/admit, with two more planted bugs: the read, and a start that does not abstain. `TestAMajorityOfFiveWritesBeforeANodeStartsOnItsWord` in internal/origin.

## Cost

With five nodes, one entry in the log for each question of a node that is starting. A node of an earlier release still answers on a read.
