# A node whose log had forked waited for good

Found by a model, when the set-up of [another bug's](fork-sweeps-a-title-seen-just-before-a-kill.md) test never healed.

## How it showed

A stale majority had gone on for long enough to have the newer log. The node that knew better returned, and said for good that it was catching up. So it set nothing aside, and the obvious remedy, an empty folder, would have deleted the lost titles.

## Cause

Raft never replaces a committed entry, so the leader's could not follow this node's.

## Fix

A node that is catching up asks its peers for the term of its last committed entry. If a working majority has applied another, it rejoins as a learner. A time limit on catching up would also have hit a node with a slow link.

## Cost

One route between nodes, called only while a node catches up.

## Test

`TestANodeWhoseLogHasForkedRejoinsAndKeepsItsTitle` in internal/keep/origin.
