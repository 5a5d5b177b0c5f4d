# The busiest day was a holiday

Found by an independent test of the planning tools and their inputs, by a model.

## How it showed

`gtfs-busiest-day-is-a-holiday`: a feed that begins with 17 days of holiday gave a tenth of the traffic, or was refused.

## Cause

Only the two weeks after a service's first day, or an added day, were tried.

## Fix

So are the two weeks after each removed day.

## Test

`TestTheBusiestDayMayFollowALongHoliday` in internal/cli.

## Cost

None.
