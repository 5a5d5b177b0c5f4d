# Titles were listed without the operator's forecasts

Found by an independent test of the operator's commands, by a model.

## How it showed

A forecast was set while one node was paused, and then another was paused. For 5 s the first listed titles with the publishers' forecasts.

## Cause

A blob that could not be read within 1 s was taken for no forecasts at all.

## Fix

The node answers 503, so the client asks the next. Only a blob that is lost everywhere counts as none, as it does for the planner. The passengers' list, where forecasts only give the order, goes by the last that the node has read.

## Test

`TestTitlesAreNotListedWithoutTheForecastsThatAreSet` in internal/fleet.

## Cost

While no node that is up has the blob, `titles` and releases wait, and then fail with the cause.
