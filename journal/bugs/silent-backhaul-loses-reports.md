# A silent backhaul loses reports, and the history says that nothing is missing

**Found by** an independent fault test. A site's backhaul dropped all packets for 45 s while a bus was refused five times. The history had one refusal.

**Cause.** The agent took reports off its list as it wrote them into the stream, and nothing confirmed them. The same held at each hop: a tablet forgot a report at the site's welcome, and a node answered one over cellular before any leader had it.

**Fix.** Tablet and site keep each until the leader confirms it. [The design](../reports-confirmed.md) has the rest, and the cost.

**Tests.** `TestAReportIsSentAgainUntilTheLeaderHasIt`, `TestAReportIsKeptUntilTheLeaderHasIt`, `TestAReportOverCellularIsAnsweredOnlyByALeader` and `TestALateReportOutlastsTheLeaderThatHasJustHeardIt`.
