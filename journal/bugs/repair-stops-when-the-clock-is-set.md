# Repair stopped when the leader's clock was set back, or was behind

Found by an independent test of the operator's tools on real processes, by a model.

## How it showed
- `repair-stops-after-the-clock-steps-back`: after a step of an hour, further losses got no repair, even of early chunks.
- `grace-never-ends-on-an-unset-clock`: a leader that started in 1970 stayed at "20s of grace left".

## Cause
The control plane measured its intervals on the wall clock. A few of them had a guard against a step, and most had none.
A new leader compared the last one's saved times with its own clock, and waited for that to catch up.
By the same cause, a step forward ended a grace period, a release's time and the memory of the traffic at once.

## Fix
The control plane runs on the steady clock. Times are converted only as they are saved, loaded or shown, and are saved again when the wall clock is set.
A new leader moves all saved times back if any lies in its future. A step still casts doubt on every silence, since a suspended machine looks the same.

Carrying on in the last leader's time, with no conversion, was rejected: one clock in 2099 would have stayed in the state for good.

## Test
`TestAGracePeriodRunsOnHoweverTheClockIsSet` in `internal/fleet`, and `clock_test.go` in `internal/faultsim`.

## Cost
One write to etcd for each step of 2 s or more. The format is the same. Under a new leader whose clock is behind, a grace period may take up to twice as long.
One whose clock is ahead still ends it early, since that looks like an outage.
