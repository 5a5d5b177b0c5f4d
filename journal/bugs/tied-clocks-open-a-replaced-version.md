# Tied clocks opened a replaced version that was under embargo

Found by an independent test of the fixes to clocks.

## How it showed

One voter was down, and one of the others was a day ahead. Look-ups rightly got 503. But the stock list named the embargoed track, and once another cut was published through that node, any tablet could read the first.

## Cause

Reads heeded the tie. Edits and the stock list went by the node's own clock.

## Fix

They go by the earliest of the tied clocks.

## Cost

If the wrong clock is behind, a version that is replaced in the tie needs a pass at once.

## Test

`TestAVersionThatIsReplacedWhileClocksTieWasNotOpen`
