# An agent kept drawing a frozen node

Found by an independent fault test: with two of five origin nodes frozen, a sound site was `down` for half a second.

## Cause
An agent that leaves a silent node drew each next one afresh. One in four drew the other frozen node, and one in four of those drew it again, after 4.5 s and a pause that doubles.
Four such draws use up the 35 s that the leader waits.

On real processes, with 2,000 agents and two of five nodes frozen, the last was back after 47 s. None was called down in that run, since the return of many renews the leader's doubt.

## Fix
No node is drawn twice until all have been tried. In the same run, the last was then back after 15 s.

## Test
`TestAnAgentAsksASilentNodeOnlyOnceWhileOthersAreUntried`, in internal/offer/agent.

## The starved origin
Up to 29 of 300 stand-ins had also been seen down beside a starved origin. That note is from minutes before [its cause was fixed](../unsteady-tests.md#a-bug-behind-it): a new leader didn't wait for sites that had no placement yet.
Tried again, three real nodes ran for 50 ms in every 0.25 to 1.15 s, for 75 s. None of 300 agents was down in any of 116 answers.
