# Leads about the fleet that were no new bug

| lead | finding |
| --- | --- |
| Planning again loses `--single-switch`, or a pending rollback | [Planning again is gone](bugs/stalled-rollback-is-silently-dropped.md) |
| `repair: done` stays with nothing lost | It shows in the fault simulation while others stand in for a site that takes no chunks. The stage says that every chunk is at its target, which is true then |
| A discount in mid-chain drops old copies for new ones that are then deferred | By reading, it does: earlier links have made the room by the time that the fleet turns out slow, and the discount only lowers what is to come. The room is filled with the rest, so this is a part of [the backlog](nights.md) |
| With five nodes, a sound site was `down` for 4 s | Not seen again. Five real nodes and ten sites went through eight rounds of pausing or killing two nodes, the leader among them in four. The likely cause, [a new leader's](bugs/new-leader-calls-a-sound-site-down.md), is fixed |
| A repair ended `done` with 11 chunks below target, beside a tiny disk | Its script was not kept. It is what the [exemption](../docs/rollout.md#failures-and-repair) of a disk that is too small gives, if every other site holds those chunks. `TestNoRepairWaitsForTwoFaultySites` checks just that |
| A site that returned during a rollback stayed under-used | Not seen in the fault simulation, whether it had missed the release or not: `TestASiteThatReturnsDuringARollbackEndsFull`. [An enlarged disk](bugs/rollback-half-fills-an-enlarged-disk.md) did |
| `TestAPullPassesOverASilentOriginNode` and `TestTabletsCountOnceEachWhileTheyAreConnected` each failed once on a busy machine | Neither failed with 25 processes on one core. With the process stopped for nine tenths of the time, the first failed twice in 120 runs: by the tablet's 0.85 s of patience, and by the 2.5 s of the origin's test. No order is raced for, so they are as they were |
