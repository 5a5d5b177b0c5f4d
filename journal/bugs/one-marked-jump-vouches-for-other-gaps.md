# One marked jump vouched for every other gap

Found by a reading of the rules for broadcasts.

## How it showed

Silent MPEG-TS that marks one jump of its clock, and not another, was published with a frozen stretch at the second.

## Cause

We guessed that a file which marks one jump marks them all.

## Fix

Any long gap with no mark or sound needs `--pauses`.

## Cost

Joined slide shows with long pauses need that flag, or a list. The test that took one with no flag now expects the refusal.

## Test

`TestGapsThatNoMarkSettlesNeedTheOperatorsWord`
