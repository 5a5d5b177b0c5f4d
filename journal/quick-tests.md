# All tests in a quarter of an hour

`.ci/run` took 35 to 43 minutes, and kept 4.4 of 32 cores busy. The daemons' and the towns' packages ran one at a time, because [side by side their syncs had stalled each other](unsteady-tests.md#one-lane-again).
`test/run` now runs them all at once. A model did all of this, on a machine that other builds and tests loaded throughout. So processor times are fair, and times by the clock are too long.

## Where the time goes

Seconds of processor time in the first whole run, of 2,684 tests:

| what | processor | longest part, by the clock on five shared cores |
| --- | --- | --- |
| `keep/origin` | 2,700 | 66 s, `TestAimedDamageToAStoppedNode` |
| the simulators and the planner | 1,800 | |
| `publish` and `publish/cut` | 1,310 | 203 s, all of `publish` |
| the towns | 1,100 | |
| `rollout/fleet` | 1,070 | 98 s, `TestCluster` |
| `tablet`, `offer/ap` | 380 | 54 s |
| all tests | 8,750 | |
| building them, with an empty cache | 1,940 | |
| the linter and `go vet`, the same | 740 | |

That is 11,400 s, so 32 cores can't take less than 6 minutes, nor 2 cores less than 95. No single test is the critical path: the processors are.
In a profile of one of the origin's tests, about 60% was the race detector, and no function of ours stood out. `publish` spends its time in ffmpeg. So no test was changed for speed.

## What was changed

The changes were not timed one by one, since the machine was never idle. This is what each rests on.

| change | what it gains |
| --- | --- |
| One test to a process, for the daemons and the towns | The fleet's, the tablet's and the site's tests wait for 3,350 s and compute for 1,500. Many could not be parallel within a process, since they set something global. Now any can run beside any, and one's garbage or goroutines stall no other |
| Temporary files in memory | No sync waits for another test's writes. The packages that store files, and the shipped programs' town, stay on a real disk |
| A loopback for each process, as root | No test takes a port that another has just closed |
| The longest first, from a recorded file | No long test starts last. `-record` writes the file, and a test that it lacks gets a guess |
| A budget of cores, and no start while less than a quarter of them is idle | The run yields to other load, and the heavy tests don't all begin at once |
| Computing packages and the linter at the lowest priority | 2,700 s of work go into the others' headroom |
| Known issues among the rest | They no longer have a turn of their own. They still have no race detector |

It costs one thing: a fault that shows only when two of a daemon's tests share a process, such as [a shared logger](bugs/one-commands-output-takes-the-process-log.md), is no longer met in those packages. The other packages still run whole.

| other way | why not, by reasoning alone |
| --- | --- |
| gotestsum | It formats one `go test`, and its `ci-matrix` divides packages among machines. Neither divides a package |
| `go test -p` with a higher `-parallel` | The tests that are not parallel would still run one at a time, and all of a package's nodes share one Go scheduler |
| A fixed number of shares for each package | It needs good times to balance them, where a queue does not |
| A higher priority for tests with deadlines | It needs root, and would hide what a loaded machine shows |

## Every run

| run | cores, and the machine's load | result | time |
| --- | --- | --- | --- |
| All, with no recorded times | 32, load up to 500 | 2,678 passed, 6 failed | 15.5 minutes |
| `tablet`, `offer/ap`, `rollout/fleet` | 5, shared with builds | 758 passed | 9.7 minutes |
| `keep/origin` | The same | 384 passed, 1 failed | 13 minutes |
| The build and the linter, from an empty cache | 32, load about 60 | | 2.8 minutes |
| `.ci/run` | 32, all busy with other work | The linter passed, and no test had failed. Stopped, since it kept to a quarter of its budget | 4 minutes |
| All, with `-cores 88` to override that | The same, load 330 | No test had failed. Stopped, since the heavy ones were starved | 6 minutes |
| The light packages, `tablet` and `offer/ap` | 32, load up to 400 | 1,577 passed | 4.4 minutes |
| The lighter tests of the origin and the fleet, beside those | The same | 530 passed | 4.6 minutes |
| The drills, the demo and the players | 32, load about 200 | 28 passed | 1.7 minutes |
| The middling tests of the origin and the fleet | 32, load about 100 | 76 passed | 2 minutes |
| `.ci/run` in a fresh clone, at 58a16d9a | 32, beside two fault tests on 8 | 2,855 passed, and 2 failed, since test/disks still spoilt files that the list of what is withheld had replaced | 10.1 minutes |
| The same at 9820ae39 | The same | 2,860 passed | 8.8 minutes |
| The same at d77ce312 | 32, idle | 2,862 passed, and 2 failed, each by a race in the test: see below | 9.0 minutes |
| The same at b0ada4b1 | 32, idle | 2,864 passed | 7.6 minutes |

The first run took every test of a daemon for a light one, and started dozens that each run a dozen clusters. A job now weighs one and a half times the cores that it kept busy.
The first guess for that was its processor time over its time by the clock. But a crowded run's record then makes it lighter, and the next run more crowded. So no job is taken to spread its work over more than a minute.

| failure | cause | change |
| --- | --- | --- |
| `TestThePackageBindsToJava` | It fetched a module, and its sandbox has no way out | The runner fetches all modules first |
| `TestOverheadsAreWithinATenth…` | The simulator's one test with a real deadline, starved at the lowest priority | It counts only bytes, and now runs in virtual time |
| `TestAimedDamageToAStoppedNode`, `TestAForgetfulNode…`, `TestCluster` | etcd timed out, at a load of 400 | The weights. None to the tests |
| `TestATitleThatAllWatch…`, with 9 of 10 spare chunks | By reading: a site stocks by its rate of visits, and the test visits as fast as the machine lets it. That may be [the unknown cause](unsteady-tests.md#the-silent-site-in-the-test-of-spare-copies) of before | None |
| `TestKnownIssueAnOutsideEtcdGoesBack…` | [A bug](bugs/short-run-leaves-no-beat.md) | Fixed |
| `TestAHeldFilmStopsOverCellularAtASiteThatMissesItsPurge` | By reading: its stand-in site's own welcomes did not say that it was cut off, and one came after the test had set the clock back | They say so |
| `TestKnownIssueAnOutsideEtcdGoesBack…`, again | Two rules now stop the node, and the list's came first | It and its twin take either cause. A second reader found that weaker, so `TestANodeThatKnowsThatEtcdWentBackStopsThoseThatServeIt` requires the rule of beats by itself. Its first form stopped the node before that had served or noted a beat, and failed |

## One network in memory

The daemons dial through `wire.Dialer` and listen through `wire.Listen`. `memnet.InVirtualTime` substitutes a network in memory for both, and runs a test under `testing/synctest`. The network is the one that the access point's tests had to themselves.
The hook is global, where a field in each `Config` would be cleaner. But it would have to be handed through every client and into etcd, and such a test has the process to itself anyway, since it must run on one thread.

etcd needs three things. Its peers' requests go to a copy of their transport, since setting the dialer of one in use would be a race. One channel of its client is set to nil. And the clock is moved on from 2000.
What etcd sends while it starts still goes to the real loopback, so a node can't rejoin with an empty disk in virtual time.

Three tests in `rollout/fleet/virtualtown_test.go` run real nodes and sites with the product's own waits, such as the 15 minutes of grace. Each takes 3 to 7 s, or 13 to 42 s under the race detector. They passed 48 of 48 runs.
The test of repair failed with each of three planted faults: a grace of 14 minutes, one of 17, and a site that is down after 12 s in place of 7.

Most of the older tests of the origin and the fleet were moved later, and [checked by planted faults](virtual-time-check.md). That saves little time, since it is their computing that counts now.
