# A bulk repair began with empty rounds

Found by a reader of the tests, who saw that `TestSitesThatOverstayAreRepaired` had been eased to accept a round that moves nothing. The first bytes were asked for 19 s after the grace period.

## Cause
A round that dropped any extra copy asked for nothing, since the room is free only once it is active. With each round's work printed, the first freed 13.6 GB of the 15.8 wanted.
The second found 81 MB more, and waited again, with room for 21.3 of the 21.4 GB that were missing.

## Fix
A round that frees under a twentieth of the missing bytes also asks for what fits. The first round is still empty, as it must be on full disks.

## Test
`TestSitesThatOverstayAreRepaired`, in internal/sim/control, is back in its first form.
