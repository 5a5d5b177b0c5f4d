# Of two forecasts of one title, the last was taken without a word

A lead from an independent test, by a model. Another model showed it on real processes.

## How it showed

`POST /v1/forecasts` with 5 and 900 views for one title gave 200, and `roadside titles` showed 900.

## Cause

The list was copied into a map, row by row.

## Fix

Two different forecasts of one title, in any spelling, are a 400, and nothing changes. Equal ones leave no doubt, and are still taken.

## Test

`TestTwoForecastsOfOneTitleChangeNothing` in internal/fleet.

## Cost

A program that counted on the last one must send only that.
