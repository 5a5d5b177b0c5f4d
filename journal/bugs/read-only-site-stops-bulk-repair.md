# One read-only disk kept the bulk of every repair from starting

Found by an independent test of the fleet on real processes, by a model.

## How it showed
`read-only-site-stops-bulk-repair`: after any release, 188 of 188 late copies of a lost site were never replaced. A round of early repair went out every 50 s.

## Cause
An unconfirmed site on an older table was usable as soon as it was up. A repair took it back, waited 45 s, gave it up, and found it back again.

## Fix
No unconfirmed site is usable until it has saved the active placement. One that saves no order for 45 s is frozen: it counts as down, the status names it, and `settled` does not wait for its switch.

## Test
`TestAReadOnlySiteIsNamedAndRepairGoesOnWithoutIt` in `internal/faultsim`.

## Cost
The first step after a disk turns read-only still waits 45 s. The status has a new key, `fleet.frozen`.
