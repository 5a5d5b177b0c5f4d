# Making eased tests strict again

Several tests had been eased, each to get past a failure on a stalling machine. An independent reading listed them, and found that one easing hid a bug: a tablet's saves in series before its first chunk.
A model put them back, and [another](second-reading-of-tests.md) read the result.

| test | now |
| --- | --- |
| `…WhileItFollowsAMinority`, `…RolledBackUnderIt` | They wait only until the node is ready, as at first |
| `…GivesNoStaleLookupWhileVotersFail` | It no longer waits for healing, only for the end of any pair, which it overhears in the nodes' reports. Without even that wait it meets [a known outage](origin-rollback.md#a-partner-fails-as-the-third-returns) by chance. `…FailInMidHealing` has the first form's timing, and ends a cut early only if a node names that outage. It passed 8 of 8 under load, and never met it |
| `test/players`, `test/outside` | Tablets have spools on the real disk |
| The fleet's test tablets | One dial, and one try for each question |
| `TestAPurgeOutlastsARollback` | One publish |
| `TestAChunkThatIsHeldBack…` | It doesn't wait for the placement's record |
| `TestALadderLosesLess…` | It must hold for the first 6 cities, and for all 24 |
| The tests of the allowance and of spending | 60 vehicles, and both prices |
| `TestFFmpegIsKeptWaiting…` | 50 ms |
| The test of a pass from before a purge | `TestAPassFromBeforeAVersionWasLost…` has its strict form |
| `TestSitesThatOverstayAreRepaired` | Its strict form was a known-issue test, until the empty rounds were fixed |
| Sites with a shaped radio set `WritesPace` | The access point's own tests no longer do. They run in virtual time, where no socket is read. The drill's radio stands before the socket, and now [says when it is busy](second-reading-of-tests.md#the-drills-radio). The shipped reading is held to real sockets by `TestASocketIsBusy…`, `TestRadioIsMeasuredUnderKernelShaping` and `TestShippedProgramsPlayATown` |
| `test/outside` excuses a pass its purged versions | Unchanged, since a purge must stop passes. Tablets probe all titles, and the operator's probe has no excuse |

## Runs

Each was built once and run again and again, with the race detector where CI has it, on 32 cores beside other work. These are all the runs.

| tests | passed | cores busy: least, mean, most |
| --- | --- | --- |
| `TestStockPlayersDoNoWorseThroughTheTablet`, with spools | 20 of 20 | 34, 54, 77% |
| `TestCluster`, whole | 20 of 20 | 36, 62, 94% |
| `TestAimedDamageToAStoppedNode` | 20 of 20 | 41, 60, 87% |
| `TestATabletThatLeavesWithoutAWord…` | 20 of 20, and 20 of 20 beside 16 busy loops | 28, 34, 46%; then 74, 84, 91% |
| The two tests of a chunk that is held back, and `TestFFmpegIsKeptWaiting…` | The same | 25, 33, 44%; then 72, 83, 92% |
| `TestUnattendedRunIsScored` | The same | 35, 47, 71%; then 73, 85, 92% |
| The origin's four above | 0 of 3, and a fourth was stopped: the new wait also asked a node that only serves for its report. Then 20 of 20 | 39, 60, 83% |
| Three of the fleet's with test tablets | 10 of 10 | 53, 67, 80% |
| `test/outside` | 1 of 1 | 71% |

## What is left

Load fails none of them. What did was a stopped thread or disk, and [those causes](unsteady-tests.md#a-worse-machine) stand.
The players' test, the demo's run and the test of a tablet that leaves still have limits in real time, since a browser, other processes and TCP's own clock can't be put into virtual time. The fleet's test tablets now have such a limit again.
