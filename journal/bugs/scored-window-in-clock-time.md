# A `score_to_s` in clock time was taken

A lead of an independent test of the planning tools, by a model.

## How it showed

A `score_to_s` of 1.8e9 passed, and the run used up its memory.

## Cause

It had no upper bound, though every time in a scenario's tables has.

## Fix

It has the same bound.

## Test

`TestAScoredWindowInClockTimeIsRefused` in internal/scenario.

## Cost

None.
