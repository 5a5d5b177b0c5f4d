# Idle connections put repair off

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`idle-strangers-put-repair-off`: 91 s after it was killed, a site was still `reconnecting`.

## Cause
Each idle connection that a newcomer displaced counted as a host turned away, and ten hosts cast doubt on every silent site.

## Fix
A connection that has sent no byte in a quarter of a second of listening is no access point's, and does not count.

## Test
`TestACallerThatHasSaidNothingIsNotNamedWhenItLosesItsPlace` in `internal/wire`.

## Cost
Two atomic operations for each read. Strangers who begin a handshake can't be told from an access point, and still put repair off by up to 5 minutes.
