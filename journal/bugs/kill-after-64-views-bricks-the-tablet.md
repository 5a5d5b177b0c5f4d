# A kill as a film opened left a tablet that panicked at every start

Found by an independent fault test on the real programs, by a model.

## How it showed

In a run with power cuts, two tablets of three ended so within five minutes. Each had 65 views in its spool.

## Cause

A new view is saved before the oldest is deleted. A start that found one too many ended it, and told the count of viewing before that had been given its tablet.

## Fix

It is given that before the spool is opened. The meter, which is read next, finds that the view has ended.

## Cost

None.

## Test

`TestATabletStartsWithMoreViewsThanItKeeps` in tablet.
