# One look could set the city's cellular price for an hour

Found by a reading of the access point, by a model.

## How it showed
In a unit test, a site still reported an absurd use of cellular five minutes after one look had told of 1e30 bytes.

## Cause
Any finite figure went into a mean that fades by a factor of e in a minute.

## Fix
One look counts for at most 1 GB, of both the bytes spent and those watched.

## Test
`TestOneWildWordOnCellularFadesWithinMinutes` in `internal/serve`.

## Cost
A tablet that has met no access point for over twenty minutes of a film is undercounted in the price. Its own cap is not affected.
