# An access point that the origin refused was left out of revocations

Found by a model that read the code while mending its neighbours, and shown by the tests below.

## How it showed

An access point was enrolled again after a backup, so the restored origin took its credential for a replaced one. It kept its revocations to itself, and heard no new ones, but went on serving. One that had never been told its index heard none either.

## Cause

Both routes for the list needed a credential that is good, and only the list could make this one good again. The agent, which follows the list, started only once there was an index.

## Fix

The two routes take any certificate that the cluster issued to an access point, and the one for handing back also a tablet's. A list counts only by its signature. An access point asks there whenever it is refused a stream or has no index.
Its list has its own later entry, so the restored origin then takes it on again with no new token.

## Test

`TestASiteThatARestoredOriginRefusesHandsBackRevocationsAndHearsNewOnes`, `TestASiteThatIsRevokedStillHearsOfRevocations` and `TestASiteThatWasNeverRegisteredHearsOfRevocations` in internal/fleet.

## Cost

A stolen access point can go on reading the names in the list after it is revoked. Each refused one makes a small request every 2 s.
