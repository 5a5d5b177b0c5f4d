# A purge said that it could not reach an origin that had purged the film

Found by an independent fault test; the exit status with no leader by a review of the journal.

## How it showed

With one access point off just after a restart of the origin, `purge` exited 1 with "can't reach the origin", and named no access point. With no leader at all it exited 0.

## Cause

The origin waited 20 s in silence for the access point, and the client gave a node the same 20 s. With no leader, the origin named every access point, as if all were down.

## Fix

The origin says that it is at work while it waits, and the client asks for that. If no leader has answered by the end, the answer is a 503. Access points that are down are still only named: a city always has some.

## Test

`TestTheWaitForASiteThatIsOffOutlastsNoClientsPatience` and `TestAPurgeThatNoLeaderConfirmsFails` in internal/rollout/fleet.

## Cost

None.
