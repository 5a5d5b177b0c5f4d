# One title's entry lacked the operator's forecast

Found by an independent test of the origin, by a model.

## How it showed

`one-title-lacks-its-forecast-override`: `GET /v1/titles` had `forecast_override`, and `GET /v1/title` did not.

## Cause

Only the lists added it.

## Fix

The entry has it too. A first version did so always. But every publish, withdrawal and purge begins by reading the entry, and would have failed while the forecasts were out of reach.
So the project's client sends `Prefer: return=minimal`, and gets the entry without.

## Test

`TestListsOfTitlesGoByTheOperatorsForecast` in internal/fleet. `TestTitlesAreNotListedWithoutTheForecastsThatAreSet` withdraws a title while they are out of reach.

## Cost

Other callers cost one more read of etcd, and get 503 when the list would.
