# A rollback in a hold stranded the held titles

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`rollback-in-hold-strands-held-titles`: after a hold, a publish, a rollback and `release start`, the status was `settled` and the title had no copy.

## Cause
A rollback was recorded as made for the present catalogue, held changes included, so the end of the hold found nothing to plan.

## Fix
In a hold, it is recorded as made for the catalogue of the plan that it replaces.

## Test
`TestTheEndOfAHoldPlacesWhatItHeldBackThoughThereWasARollback` in `internal/faultsim`.

## Cost
If the hold kept a change to the catalogue back, its end brings a plan, which replaces the rollback.
