# A next edition with new route IDs made its lines ambiguous

Found by an independent test of the clients, by a model.

## How it showed

`roadside lines now next` kept both editions of a line without a note, and buses that named it got 422.

## Cause

Editions were matched by `route_id`, which some feeds change each time.

## Fix

Lines of one name are also the same if they share most of their stops.

## Test

`TestAnEditionThatHasNotBegunYieldsThoughItsIDsAreNew` in internal/cli.

## Cost

None.
