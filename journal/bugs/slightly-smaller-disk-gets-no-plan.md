# A slightly smaller disk got no plan

Found by the [seeded small cities](../last-copies.md), in one of 1,000.

## How it showed

A disk went from 33,000 bytes to 29,780. The city settled with 30,000 planned for it.

## Cause

A resize brought a plan only from a tenth on, but plans fill up to 98% of a disk.

## Fix

A disk that shrinks by over 1% brings a plan.

## Cost

One more plan for each such resize.

## Test

`TestADiskThatShrinksBelowItsPlanGetsAnother` in internal/rollout, which failed before.
