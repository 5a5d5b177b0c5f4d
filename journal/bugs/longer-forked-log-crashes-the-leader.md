# A node whose forked log was the longer crashed the leader

Found by repeating [another bug's](forked-node-never-catches-up.md) test on crowded cores, where it failed in 1 of 5 runs.

## How it showed

A stale majority had gone on under `--trust-disk`, with later terms but fewer entries than the node that knew better. When that node returned, the leader's process ended with Raft's panic "need non-empty snapshot".

## Cause

A follower answers an entry that it has committed with the index of its last committed one. That was beyond the end of the leader's log. The check for a fork compared terms at that index, and the peers had none to give.

The panic needs a log with no snapshot, and etcd makes one after 100 entries. With a longer log the false acknowledgement stood until the databases were compared.

## Fix

A leader has no link to a node whose last committed entry it lacks. Each report names that entry, and the leader looks for it in its own log. A stream is checked again when its receiver comes to lead.
Any node with no majority asks a working one for that entry's term. A peer first catches up, and if it still lacks the entry, that counts as another term. The asker then rejoins as a learner.

The first fix compared two counts, and only between a node that was catching up and one with a confirmed majority. The panic came back in two ways: the node had run throughout, paused or cut off,
or it was linked before the others had elected a leader. Its peers were also asked in turn within one second, all of which the first could use up. They are now asked at once.

## Cost

Three fields in each report, and one more swap of reports for each stream after an election. A node with no majority costs each peer one linearizable read for each question.

## Left

On real processes, with two disks put back and their marks raised:

| the stale two | the third | under 100 entries | more |
| --- | --- | --- | --- |
| this release | this release | it rejoins in 2 s, and its title is set aside | not run |
| this release | c202f09c | the leader ends | it rejoins, and sets nothing aside |
| c202f09c | this release | the leader ends | it rejoins, and its title is set aside |

c202f09c tells neither what it has committed nor, while it has a majority, where its log ends. The end of a follower's log can't stand in: a sound one is often longer than its new leader's, which may need it for a majority.

That was closed later, by [linking to no node of c202f09c](../older-programs.md).

## Test

`TestANodeWhoseForkedLogIsTheLongerRejoinsAndCrashesNoLeader`, `TestANodeThatRanThroughAForkRejoinsAndCrashesNoLeader` and `TestAForkedNodeThatIsLinkedBeforeAnElectionCrashesNoLeader` in internal/keep/origin.
Each met the panic without its part of the fix. `TestALeaderIsLinkedToNoNodeThatCouldHideAFork` shows what is left.
