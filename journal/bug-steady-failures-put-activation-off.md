# Steady failures put an activation off

Found in a drill of 12,000 access points, where one failed every 1.5 s: a placement was superseded 13 to 16 times. It is still open.

## Why no rule closes it
The third promise asks for each required site's word from after its placement was prepared. So a placement names its sites first, and hears them afterwards.
If one of those dies in between, that placement may never become active, and its successor is in the same position. Whoever is named, one failure in each round defeats it.

A round takes 3 to 5 s at that size, and succeeds with the chance that nobody fails in it. Each superseding placement drops its silent sites for good, so no single site can cost more than two rounds.
It takes a new failure in every round, which is about a thousand sites an hour. The old placement serves meanwhile.

[The four ways out](worst-evening.md#why-superseding-is-left-as-it-is) were weighed again. Two weaken the promise, and one guesses. Shorter rounds would only move the rate at which it shows.
A fifth is to carry readiness over for one round, where only sites were dropped. A disk that was wiped after its word would then be required by a placement that was prepared after the wipe, which is [a bug that was fixed](bug-superseding-activates-on-old-reports.md). It was not built.

`TestKnownIssueAFailureInEveryRoundPutsActivationOff` in internal/rollout shows it.
