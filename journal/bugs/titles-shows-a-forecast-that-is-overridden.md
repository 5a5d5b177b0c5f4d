# Lists of titles ignored an operator's forecast

Found by an independent test of the operator's commands, by a model.

## How it showed

`titles-shows-a-forecast-that-is-overridden`: after `roadside forecast hit 5000`, `titles` showed 1, and the passengers' list had the title last.

## Cause

Operators' forecasts are in a blob of the fleet's, which only the planner read.

## Fix

The fleet lends them to its origin node. The passengers' list is sorted by them, and the list of titles has them beside the publisher's, which a republish must still find.

## Test

`TestListsOfTitlesGoByTheOperatorsForecast` in internal/fleet.

## Cost

One more read of etcd for each list of titles. While the blob can't be read, both lists have the publishers' figures.
