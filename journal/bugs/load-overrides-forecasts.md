# Loading a city again undid a forecast

Found by an independent fault test on the real programs, by a model.

## How it showed

After `forecast final 90000`, a load with the same `titles.csv` as before put it back at 10.

## Cause

Both wrote to one map, and nothing said what the last load had given.

## Fix

The origin keeps the forecasts that loads have given. A load sets one only for a title that has none, or whose row has changed, and names those that it leaves.

## Cost

One more blob among the settings.

## Test

`TestALoadReplacesAForecastOnlyWithOneThatHasChanged` in internal/rollout/fleet.
