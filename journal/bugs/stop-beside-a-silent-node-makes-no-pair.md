# A node that was stopped beside a silent one could not start again

Found by an independent test of the origin, by a model. ad3c5b3 has it too.

## How it showed

One node of three went silent, and within 2 s another was stopped and started. In 11 of 34 trials it waited for the silent one, so two sound nodes answered no lookup. It was always when the silent one had led Raft.

## Cause

A stopping node gave up on pairing after 6 s, and said nothing. An election, and two rounds of each node's that wait for the silent one, take up to 10 s.

It also gave up at the first survey that heard nobody, which one dropped connection can cause. `TestLookupsGoOnIfAPartnerFailsWhileThePairIsEnded` failed once in that way, after we had mended only the limit. Of 640 stops just after every connection was dropped, 87 made no pair. With the fix all did.

## Fix

The limit is 20 s, so it ends only an attempt that can't succeed. A node that reaches it logs that. It takes four surveys in a row to show that nobody is there. On real processes all eight trials came back, after stops of up to 10 s.

## Test

`TestAStopBesideASilentNodePairsAfterASlowElection` and `TestAStopPairsThoughItsFirstReportsAreLost` in internal/origin.

Two earlier forms of the second test passed without the fix: each lost a count of reports, which other calls could use up. The present one failed three runs of four without it.

## Cost

A stop beside two nodes of which one is away and the other can't form a majority with it takes 20 s, where it took 6. One beside two silent nodes takes 3 s longer.

## What is left

`two-orderly-stops-at-once-make-no-pair`, from another independent test, in 4 of 10 trials and 3 of 12 with ad3c5b3. Each of two stopping nodes still hears the other, so neither pairs. Only one of them could pair with the third, and the other would wait for it all the same.
I tried letting a node start on the word of a third that has stayed running. The search then lost a title: the two had acknowledged it without the third, and one's disk was put back.
A safe rule would have each stopping node leave the end of its log with the third, good for one start. That changes the admission protocol and its model, and was not built. `TestKnownIssueANodeThatStopsBesideAStoppingOneMakesNoPair` shows it.
