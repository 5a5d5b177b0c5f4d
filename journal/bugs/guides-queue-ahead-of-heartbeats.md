# Questions for guides queued ahead of heartbeats

Found by an independent test of the access points on real processes, by a model.

## How it showed
`guides-queue-ahead-of-heartbeats`: after 40 s of a crowd, a site gave no guide for 85 s, and a release gave it up.

## Cause
A stream's one reader slept to keep questions to 80 a second, and the access point sent all that came. Beats could queue too: an agent sent up to 50 a second, and a node reads 20.

## Fix
The reader refuses what is over the limit, and never waits for a question. The agent keeps to the limits on both questions and beats.

A panic in a worker that answers guides would have ended the node. It is now logged, and that guide is refused. No question is known to cause one.

## Test
`TestACrowdOfQuestionsTakesAStreamsReaderNoTime` and `TestAPanicCostsOnlyItsOwnGuide` in `internal/fleet`. `TestAnAgentSendsNoMoreQuestionsThanItsNodeWouldAnswer` and `TestAnAgentSendsNoMoreBeatsThanItsNodeReads` in `internal/agent`.

## Cost
A node now reads as many small frames as an access point sends it. A report that follows many others waits up to 50 ms, where it was 20.
