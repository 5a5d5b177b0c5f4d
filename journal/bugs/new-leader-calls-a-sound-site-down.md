# A new leader called a sound site down

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`new-leader-calls-a-sound-site-down`: a site that was back but not yet confirmed was `down` after a restart of the origin.

## Cause
A new leader doubted only the silence of sites that a placement required.

## Fix
It doubts that of every site that a placement knows. `settled` waits only for the required ones.

## Test
`TestANewLeaderDoubtsTheSilenceOfAnUnconfirmedSiteToo` in `internal/faultsim`.

## Cost
A dead site shows as `reconnecting` for 35 s after a change of leader.
