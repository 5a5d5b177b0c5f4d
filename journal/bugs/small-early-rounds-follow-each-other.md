# Small early rounds followed each other

Found in [a simulated night](../steps.md#left) on 2,000 sites, where 184 of 204 placements were small rounds of early repair. It was not known which copies they lacked.

## Cause
With each round's missing and asked bytes printed, on 400 sites, there are three kinds:

- A site has failed. This city has one in a hundred fail during a release.
- The step, or the last round, let some late sites off. A round ends when most bytes are in, so each leaves about a tenth for the next. That is by design.
- Any missing copy made a round ask for all early gaps again, also those that others stood in for. Those are on the busiest sites, so that round was cut short too. One asked for 64 MB where 24 were missing, and let 18 off.

## Fix
Between steps, an early round asks only for gaps whose chunks are short. The next step asks for the others.

In the first 2,300 s of that night, three steps were followed by two rounds each, in place of three, two and three. Those ended 95, 66 and 65 s after their steps, in place of 150, 77 and 81. That is one run of each, and the 2,000 sites have not been run again.

## Test
`TestAnEarlyGapThatHasAStandInWaitsForTheNextStep`, in internal/plan.
