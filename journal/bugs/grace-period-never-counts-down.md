# A grace period never counted down

Found by an independent test of the operator's page: with most sites down, it said "25 s more" for good.

The period begins with the first placement that does without the lost sites, and a leader that hears under half of the fleet plans none. The status showed all of a period that had not begun.
It now shows none, beside the problem that says why nothing is planned.

`TestNoGracePeriodIsShownWhileNoneRuns`, in internal/sim/faultsim.
