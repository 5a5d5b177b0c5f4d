# An orderly stop keeps the last minutes to itself

**Found by** an independent fault test for the leader, and by reading for the tablet. A leader was stopped and replaced by an empty one, and up to five minutes were missing for good.

**Cause.** The last batch went to the leader's own disk, and the others ask only every 5 s. A tablet simply dropped what it had not yet reported.

**Fix.** A voter that stops gives the others what they lack. A tablet gives its last report to the site in range or sends it over cellular, and otherwise saves it for its next start.

**Tests.** `TestALeaderThatStopsInOrderLeavesItsLastBatchWithTheOthers` and `TestATabletThatStopsInOrderLosesNoReport`.

**Cost.** A stop may take 2 s longer at a voter whose peer is silent, and 1 s at a tablet in a tunnel.
