# Code for release 04da27c was a way round the embargo

[A check of the embargo](../embargo-check.md) found it. A cut-off site took an undated pass, of any age, for a day after each start. A node with no majority went on serving a connection that showed no pass. That release's own sites and nodes check nothing.

Both rules are gone, with the fields that only that release read. A node exits at its start beside one of that release, and such a site's stream is refused. Both say to upgrade through c202f09c.
A site shows its release only in its first beat, after the stream's status has gone out, so it is told at its next try.
That release's tablets can't be told from any other client that shows no pass, and go by the same rule. What it stored still opens.

The search for a chunk by its hash alone stays, since the API documents it.

`TestAnUndatedPassCountsForNothing` in internal/offer/ap, `TestANodeWithNoMajorityServesOnlyViewsThatHaveBegun` and `TestANodeDoesNotRunBesideOneOfAReleaseBeforeTheLast` in internal/keep/origin,
and `TestASiteOfAReleaseBeforeTheLastIsToldToUpgrade` in internal/rollout/fleet show it.
