# What the move to virtual time cost the tests

275 tests of the origin and the fleet [were moved to virtual time](quick-tests.md#one-network-in-memory), and 82 of the access point's before them. A reader who had moved none planted faults in the product, and ran the old and the new form of a test on each.
All faults were compiled into one binary and chosen by a variable, so each form needed one build. The old forms are those of 4963ec71, and for the access point those before 0459de95, each with its own product. Each ran once, and only the two data races had the race detector.

## Planted faults

The old forms caught all 36. The new ones caught 33 as they were, and the other three once they were mended.

| the origin's fault | test | new form |
| --- | --- | --- |
| A look-up does not catch up with etcd | `AnIsolatedNodeGivesNoStaleAnswer` | caught |
| It asks etcd, and doesn't wait for its mirror: a race | `ANodeThatOnlyServesGivesNoStaleLookup…`, both | caught |
| A mirror counts as confirmed for 30 s, not 1 | `ANodeWithNoMajorityServesOnlyViews…` | caught |
| The list outlasts a licence's date by 1 s | `AnyNodeServesTheListOfWhatMayBeWatched` | caught |
| A clock may slip by an hour, not 1.5 s | `AMachineThatLostTimeDoesNotVote…` | caught |
| Receipts go at half their life | `AReceiptExpiresThoughItsLeaseDoesNot` | caught |
| A restore allows a clock 2 hours behind, not a minute | `ARestoreIsLaterThanTheLast…` | caught |
| A restore goes by its file's time | `ARestoreOfACopiedBackup…` | caught |
| It finds no last change where that is before its file's time | `ARestoreSaysWhichDates…` | **missed** |
| A client's rate has no limit | `EachClientHasItsOwnRate` | caught |
| A restored origin is open at once | `ARestoredOriginGivesNoLease…` | caught |
| Titles are read with no lock: a data race | `ATitlesLife` | caught |

| the fleet's fault | test | new form |
| --- | --- | --- |
| A purge waits 1 s for the sites, not 20 | `APurgeIsAcknowledgedOnlyOnce…` | caught |
| A leader is replaced after 10 minutes, not 3 s | `ALeaderThatIsCutOffGivesWay` | caught |
| A command is late after 3 s, not 2 | `NoCommandThatFirstArrivesLate…` | caught |
| A tablet is quiet 2 hours too late | `DevicesAreListedAndGoQuiet…` | caught |
| A site is quiet after 4 hours, not 1 | `MaintenanceExcusesOnlyTheSilence…` | caught |
| The grace period is a third | `AGracePeriodRunsOn…` | caught |
| A release's deadline is 2 minutes late | `AReleaseWithADeadline` | caught |
| The atlas is made every 10 minutes, not 2 s | `ATabletLearnsTheAtlasFromTheOrigin` | caught |
| A guide takes a system call of 3 s | `ATabletBringsTheNews` | **missed** |
| Guides have no limit | `AnyNodeGuidesAndAloneToo` | **no end in 200 s** |
| A leader answers before it has caught up | `ALeaderThatLagsLists…` | caught |
| A faulty tablet is not named | `AFaultyTabletIsBoundedAndNamed` | caught |
| Their list has no lock: a data race | The same | caught |

| the access point's fault | test | new form |
| --- | --- | --- |
| A bad sector has lasted after 1 s, not 60 | `ABadSectorCostsOneCopyOnceItHasLasted` | caught |
| A relay waits an hour for a write, not 1 s | `RelaysReachTheirTabletsFromTheMoment…` | caught |
| A peer may trickle for an hour | `PeerThatTricklesIsLeft…` | caught |
| A peer has an hour to answer, not 2 s | `DeadPeerThatIsStillAdvertised…` | caught |
| Neighbours are asked for a sign of life each minute, not 0.4 s | `AViewInProgressOutlivesTheOrigin` | caught |
| A manifest is paced as bulk | `ALongFilmsManifestWaitsNeither…` | caught |
| Writes that hang are not noticed | `ADiskWhoseWritesHang…` | caught |
| Too many guides get the wrong status | `EachTabletHasItsOwnRateOfGuides` | caught |
| A switch withdraws no send | `ASwitchWithdrawsTheSends…` | caught |
| A full uplink takes more | `AnUplinkServesOneNeighboursViewers…` | caught |
| Any card passes for the title's | `WithNoOriginACachedCardNeeds…` | caught |

| the three | cause | change |
| --- | --- | --- |
| The restore | Files have the real time, which is weeks before the virtual. So every restore in virtual time takes the branch for a file that is older than its contents | Back on the real clock |
| The slow guide | A system call takes no virtual time, so the site's wait never ran out | Back on the real clock |
| The limit on guides | The test asked for 90 s, and a virtual second held 2,000 of the largest guides | It now allows twice the burst, and fails in 6 s |

**Our wrong guess** was that many tests had bounded computing without saying so. Their clients are patient. A system call of 3 s in each look-up failed none of 30 old tests of the origin, and one of 1 s in each hello, or 0.2 s in each chunk, none of the access point's 82.
Nor did one thread hide the three races. About twenty other faults passed both forms of the one or two tests that were tried, and say nothing of the move. Among them were an hour for a manifest's sender to count as frozen, and for a blob's write: none of the 82 old tests saw either.

## A hang by chance

A goroutine that waits for a `sync.Mutex` stops virtual time. If its holder waits for a timer, as for a write to etcd during an election, the test never ends.
The leader held `stepping` across each write, and a chore takes that every second. So any test that cuts a leader off could hang, if a write was just under way. None was seen to: a search for locks that are held across a call with a context found it.

`TestATitleIsPlacedThoughEachWriteToEtcdIsSlow` hung. Fourteen such locks of the fleet and the origin now wait on channels, as do three in tests. `pause.Lock` needs no constructor any more, which replaced the disk model's copy of it. etcd's own locks are beyond this.
With 1.1 s planted in each of the leader's writes, and 60 ms in each of the catalogue's reads and changes, all moved tests that are still in virtual time then passed.

The moved tests also passed with a start in December and in March.

## Uneven backhauls

[A starved site looks slow](bugs/starved-site-looks-slow.md). With two of a town's sites set to a fifth and to a fiftieth of the others' rate, the test that had failed by chance failed both times, at the same check.
The six tests that have such a town on the real clock passed both times, so none was changed.

## Other changed tests

| change | verdict |
| --- | --- |
| `TestCluster` as 16 tests | The same checks. They no longer share a process |
| Flicking through titles waits for the earlier view to end | **It was weaker.** It was to end before it timed out, but the limit was the later view's, which is later. It is now its own |
| Titles that were tried leave memory | The same bounds. It sets the new budget of bytes to 0, and waits for each view to end |
| A site's late share ends with the load | As strict: all is zero but the new count of bytes, which is exact |
| Leaving a dead site's Wi-Fi | Stricter in its cases and its length. "It serves" no longer has a stronger radio, since the stand-in now roams to one by itself |
| Five known issues became ordinary tests | Three have the same check. The uplink's has uploads, and **allowed a tenth more**. It has the link's rate as its bound again, and passed 300 of 300. The stock's looks its list up first |
| Settings, groups and routes | More is checked |
| The rest | Only names, signatures, and requests that name loopback |

## The heirs, the pace and the redial

A second reading of [those](withheld-heirs.md) found no fault. Two paths had no test, and now have one that fails without them: the recall over a lost manifest, and a copied list that waits for the stores, also across a restart.

By reading, three things are left. A tablet with many IPv6 addresses has a say in pacing from each. A redial closes the old connection before the new one has answered. And a look-up now walks all of its title's kept versions, where it searched by halves.

## The tablet's tests

[101 of them were moved later](tablet-virtual-time.md). Another reader who had moved none planted 339 faults in `tablet` and its parts, again in one binary for each form. A program chose the places: each constant of time, and each condition that at most eight of the old forms had found true.
Each fault ran with the old forms that reach it. If one failed, the new forms of the same tests ran. The old forms are those of 11a4de59. None had the race detector.

| kind of fault | planted | the old forms caught | the new forms, as they were | the package now |
| --- | --- | --- | --- | --- |
| A condition is never true | 216 | 94 | 92 | 94 |
| A time is a tenth, ten times or 300 times as long | 115 | 15 | 15 | 15 |
| A system call of 3 s, where a time is read | 8 | 4 | **none** | 4 |

| some of the times | caught by |
| --- | --- |
| A verdict is waited for 300 times as long | `AccessPointThatAnswersProbesButGivesNoVerdict…` |
| So is an admitted chunk | `AdmittedChunkThatNeverComes…` |
| So is a site's manifest, before cellular is asked | `FallbackDoesNotWaitForASilentAccessPoint` |
| A manifest may pause for 1 s, not 10 | `ARequestOutlastsAManifestThatPauses` |
| A dead cellular connection is doubted after 10 s, not 1 | `CellularConnectionsThatHaveDied…` |
| Filler begins ten times as late | `OnlyABrowsersLastTry…` |
| A site is asked for purges every 50 minutes, not 10 s | `AHeldFilmStopsOnATabletThatStandsAtASite` |
| The origin is asked every 5 hours, not each minute | `AHeldFilmStopsOverCellular…` |
| A full disk is tried every 15 minutes, not 3 s | `ReadingAheadComesBack…` |
| A claim follows after 50 minutes, not 10 s | `ARunningTabletSavesAndClaims…` |

| the six that were missed | cause | change |
| --- | --- | --- |
| A system call in each start or request, in four places | It takes no virtual time. Run together, the tests only outlasted our 150 s, and the one that times a start passed by itself | `TestNothingHoldsUpEveryStartOnTheRealClock`. It takes the quickest of up to ten starts, so that a stalled core can't fail it |
| A chunk that outlives its loader is kept, and other views are stopped with no need | The old forms met these by a race, in five and four runs of six. One thread never does | None. Tests that did not move catch both |

One fault in the stock was caught only in that a new form never ended. Two that seemed missed were not: with no word of a purge, the old `TestRangesAndErrors` outlasted our 100 s, and the new one passed after three virtual minutes. It now allows 10 s.
Four more failures of old forms came from the busy machine, and did not repeat in three runs. Those three tests are among the moved ones.

Most times are held by no moved test: of 63 constants, 51 could be 300 times as long. That is as before the move, and the other 298 tests were not tried on them.
