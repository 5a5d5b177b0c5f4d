# A node that was stopped beside a silent one could not start again

Found by an independent test of the origin, by a model. ad3c5b3 has it too.

## How it showed

One node of three went silent, and within 2 s another was stopped and started. In 11 of 34 trials it waited for the silent one, so two sound nodes answered no lookup. It was always when the silent one had led Raft.

## Cause

A stopping node gave up on pairing after 6 s, and said nothing. An election, and two rounds of each node's that wait for the silent one, take up to 10 s.

## Fix

The limit is 20 s, so it ends only an attempt that can't succeed. A node that gives up logs it. On real processes all eight trials came back, after stops of up to 10 s.

## Test

`TestAStopBesideASilentNodePairsAfterASlowElection` in internal/origin.

## Cost

A stop beside two nodes of which one is away and the other can't form a majority with it takes 20 s, where it took 6.
