# A site whose name begins as an event does lost its rows

Found by an independent test of the fleet and its inputs, by a model.

## How it showed

`Joined Failsworth`, `Joined Stopford` and `Joined Leftwich` were not read as joinings, so a client was in range for 22% of the time instead of 40%.

## Cause

Any name of one word that began with an event's stem was left in the text, as it might be the event.

## Fix

A name is left in only if it is the stem with an ending of its own, as `Stopped` is.

## Test

`TestANameMayBeginAsAnEventDoes` in internal/importer.

## Cost

None.
