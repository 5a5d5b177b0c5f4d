# A node whose forked log was the longer crashed the leader

Found by repeating [another bug's](bug-forked-node-never-catches-up.md) test on crowded cores, where it failed in 1 of 5 runs.

## How it showed

A stale majority had gone on under `--trust-disk`, with later terms but fewer entries than the node that knew better. When that node returned, the leader's process ended with Raft's panic "need non-empty snapshot".

## Cause

A follower answers an entry that it has committed with the index of its last committed one. That was beyond the end of the leader's log. The check for a fork compared terms at that index, and the peers had none to give.

## Fix

Reports say what a node had committed at its start, and what it has applied. Raft's messages don't pass between a node that is catching up and one of a working majority that has applied less than that.
A peer that is asked for an entry's term first catches up with its majority. If it still lacks the entry it says so, which counts as another term, so the asker rejoins as a learner.

## Cost

Two numbers in each report. A node that catches up costs each peer one linearizable read for each question. A follower that lags has no link to a restarted one until it has caught up with it.

## Left

By reading, the link stays open to a node of c202f09c, which reports neither number, and to a leader in the moments in which it has not confirmed its majority.

## Test

`TestANodeWhoseForkedLogIsTheLongerRejoinsAndCrashesNoLeader` in internal/keep/origin. Without the fix it met the panic in 2 of 2 runs.
