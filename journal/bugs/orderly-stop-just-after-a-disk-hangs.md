# An orderly stop just after another node's disk hung stopped the origin

Found by an independent test of the core under faults, by a model.

## How it showed

One node's disk hung, and within 5 s another was stopped in order. That one could not start again while the hang lasted, so two sound nodes answered no lookup. 10 runs of 16 showed it.

## Cause

For 5 s a node with a hung disk still [reports from memory](restart-beside-a-hung-disk-stops-the-origin.md). The stopping node took that for a sound third, and made no pair.

## Fix

A stopping node that hears both others has each read its state and sync its folder. Each answers when that is done, or when it has come to count as absent. The rule for pairing is unchanged, and now sees the third as it is.
6 runs of 6 passed, with the stop from 0.1 to 4 s into the hang.

To wait for the third's mark to rise would need no new request. But nodes that are stopped together raise none, and would wait for each other.

A disk that begins to hang after the stop is still a second fault before the pair is made.

## A late report

That fix tried the disks only if the first survey heard both nodes. If the sound node took over a second, the stopping one heard only the node whose disk hung, and promised itself to that.
The next survey heard both, so it stopped with no pair. Found by reading, since the test had failed three times on busy machines; with the reports 1.5 s late it failed 3 runs of 3.

Now a stopping node acts only on a survey in which each node that it hears has had its disk tried. A stop beside an absent node so takes one more sync on the partner.

## Test

`TestANodeThatStopsJustAfterADiskHangsCanStartAgain` and `TestAStoppingNodePairsWithTheSoundNodeThoughItsReportIsLate` in internal/origin.

## Cost

An orderly stop takes one sync on each other node, and up to 6 s more beside a disk that hangs. A node of an earlier release is taken at its word, as before.
