# The checker passed offers under an incomplete placement

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`check-passes-offers-before-activation`: one access point offered 7.5 s before another had verified its share, and `check` exited 0.

## Cause

The checker waits 10 s for an activation that was recorded late, and judged the shares at the time of that record.

## Fix

A placement is active from the first switch or offer under its number, and its shares are judged at that time.

## Test

`TestAPlacementIsActiveFromItsFirstEffect` in internal/check.

## Cost

None.
