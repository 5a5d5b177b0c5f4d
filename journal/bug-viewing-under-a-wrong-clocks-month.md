# Viewing was filed under the month of an origin's wrong clock

Known from reading, by a model.

## How it showed

With the leader's clock in an earlier month, or over a year ahead, all time went to that clock's month for good.

## Cause

Where a tablet's month and the origin's clock disagreed, the tablet was always taken to be wrong.

## Fix

The ledger knows, from its marks' days, which months the origin's clock has shown. If that clock has leapt away from the month that a tablet names, the tablet is believed.

## What is left

An origin whose clock has never shown the right month gets the very same input as a right one with a tablet that is ahead. No rule can file both rightly. To hold such statements back would keep a wrong tablet's time out of the totals for as long as its clock is ahead, and then file it wrongly too.

## Test

`TestAnOriginsClockThatLeapsMovesNoViewingToAnotherMonth` and `TestATabletsWrongClockMovesNoViewingToAnotherMonth` in internal/viewing.

## Cost

One pass over the marks when a term first takes a claim.
