# A second reading of changed tests

A model that wrote none of the changes compared each [eased test](strict-again.md) with the commit that eased it. It then read every change to a test or helper of c202f09c, up to 1e9a35bd.
A verdict rests on reading, unless its row names a run. Nobody else has read the reader's own repairs.

## What was weaker

| test | what it missed | outcome |
| --- | --- | --- |
| `…WhileItFollowsAMinority`, `…RolledBackUnderIt` | A stop just as the third node is ready, since they waited for a pair's end | Put back as at first. Each passed 6 of 6 with the race detector |
| `…GivesNoStaleLookupWhileVotersFail` | A cut at that moment | **Still weaker.** Its first form passed 6 of 6, but [has failed](unsteady-tests.md) by an outage that is still open. The known-issue test meets that on purpose, though with no node that only serves |
| `TestASocketIsBusyJustWhileItHasBytesToCarry` | It made its own link, and passed with `writesPace: true` planted in the daemon | It takes a site's settings and accepts as a site does, and fails with that fault |
| `TestAnUndatedPassCountsForNothing` | A site that has heard the terms, and a pass that is shown again. It passed when such a site was made to honour the pass | Both are back, and it fails with that fault |
| `TestALessThanSignInACueStaysText` | The cue's times | `TestASubRipCueReachesTheTitle…` follows text and times from a file to the title |

I guessed that the first two needed their wait as the third does, and tried to make them fail by keeping the node away for 4 to 14 s, so that the others pair. Each passed 9 of 9. They stop a node, where the third cuts it off.

## The other eased tests

| test | verdict |
| --- | --- |
| `test/players`, and the folders of `test/outside` | Strict again. Both ways still set off together, which changes no limit |
| The fleet's test tablets, and `TestASiteThatARestoredOriginRefuses…` | Strict again. The loops that remain were there before |
| `TestAPurgeOutlastsARollback` | Stricter than at first, when it waited for the sweep's end |
| A pass from before a purge | Strict again: the first request must be refused |
| `TestAChunkThatIsHeldBack…`, the allowance, spending | Strict again |
| `TestALadderLosesLess…` | Stricter: 6 cities, and 24 |
| `TestFFmpegIsKeptWaiting…` | Its 50 ms are back |
| The excuse for purged versions in `test/outside` | On purpose. It covers only a pass for a version that a purge may have taken |
| `TestSitesThatOverstayAreRepaired` | Still accepts an empty round, as it always has. The strict form is a known-issue test, with the same city and 15 s |
| Sites with a shaped radio | Still set `WritesPace`. The socket's test covers the reading, but not its effect on admissions under a slow radio |

## Other changes

| test | verdict |
| --- | --- |
| The origin's tests under `OnBothEtcds` | Stricter: the same bodies, seeds and limits, on two kinds of etcd |
| `TestEmptyFoldersServeAnOutsideEtcd…` | On purpose: a majority must vouch. It asserts the refusal too |
| `TestOthersWritesDoNotHide…`, `TestANodeWithOtherFlags…`, `TestAFolderThatGetsAnotherNumber…` | As strict. Only the founding has more nodes |
| `purgeBesideALostManifest` | On purpose: it must lose the outline too, to hold up a sweep. The checks are the same |
| `TestPurgedTitlesAreBuried…`, the status's word on upgrading, and reports without `KeepsLinks` or format versions | On purpose: 04da27c is refused, and new tests show that |
| `TestANodeWithNoMajorityServesOnlyViews…` | On purpose: no pass, no chunk |
| `TestChangesDoNotNameAnEmbargoedTitle`, `TestADamagedItemIsNeverGiven…`, and tables with more rows | Stricter |
| `TestAGapWithNoMark…` | On purpose: it is refused first, and then has the same length within the same limit |
| The tests of a polyline's heights | On purpose, and documented. None may be misread, but a third of flat ones are refused, where under 1% were |
| `TestTimeOnWhoseMonthTheClocksDisagree…` | On purpose, and documented: one export has the row |
| `TestAFullPageOfTheLongestNames…` | As strict: the product's page has 1,000 rows for 4,000, under the same limit |
| `TestTheAllowanceAndItsCountOutlastTheLeader` | As strict. It now covers earlier tablets' reports, and a new test covers claims |
| `TestAFailedAttemptIsNoContact…`, which is newer than c202f09c | As strict: harder words stand for success |
| The test of a leaked key's revocations, which is newer too | Narrowed on purpose to a node that only serves. A voter honours a list that is copied into its folder, as a second test and the manual say |
| Renamed calls, keys and fields, extracted helpers, two more routes in the table of roles | As strict |

## The cues of a trimmed reel

`TestTheCuesOfATrimmedFileKeepTheirTimesInAList` expected a clip to last as long as its last cue. An independent reader, a model, found that wrong on the real programs: 15 s of reels became 17 s, with a freeze. It finds the new form as strict, with the same cues and tolerance.

## Tests that later fixes changed

Three more independent readers, all models, read those of the origin, the rollout and the tablet. They found most as strict or stricter, and these narrower:

| test | what it had lost | since |
| --- | --- | --- |
| `TestANodeWithAWrongClockOpensNoTitle` | The case in which only the wrong node restarts | Put back |
| The checker's rule for deleted copies | It excused any site that deletes a withdrawn title | Only a new disk is excused |
| The test of a cut body | A cut by the tablet's own time limit | Put back |
| `TestARequestOutlastsAManifestThatPauses` | It pauses for 3 s, so the new limit of 10 s is unchecked | `TestAManifestThatHasPausedForTenSecondsIsNoLongerWaitedFor` checks both sides of it |
| The test of a large atlas | It hangs one sector, and not every read | `TestALargeAtlasIsGivenUpInTimeWhenEveryReadHangs` hangs them all |

## Tests that changed after a7a19244

A model that had written none of them read each change to an existing test. Those that are not named here only gained cases, or follow a new signature.

| test | verdict |
| --- | --- |
| `…GivesNoStaleLookupWhileVotersFail`, with `…InMidHealing` | Together they have the first form's timing and checks. Only the known outage is excused, once a node names it |
| Sites with a shaped radio | The access point's tests set no `WritesPace`, but read no socket either. The drill's sites still set it, so **they are still weaker** |
| `TestSitesThatOverstayAreRepaired` | Strict: the first bulk placement, within 15 s |
| The paused manifest | As strict. It checks both sides of the 10 s, though without a connection |
| The large atlas | With every read hung it allowed twice the limit. It now wants the limit itself |
| A voter whose `member.json` hangs | It excused a refusal from the start. The voter must now serve before it leaves. Later it need only name its disk and serve begun views |
| `TestAPackThatIsRefusedForAWhile…` | As strict for a refusal that passes. One that lasts has another outcome by design, and its own test |
| The forked logs | As strict. Another edit hides the fork from the marks |
| `TestALostCopyIsWithdrawnAndFilledAgain` | As strict. The withdrawal is still checked before the review |
| Packing beside a node that is down, the disks' floor, the checker's new disks, the streams' share, one node's saved tracks | Stricter |
| The known issues of a relay, and of steady failures | Each now shows only the part that is still open |

## Tests that changed from 742dd95c to 8974fef3

Another model, which had written none of them, read each change. None eased a test, and no shared test code changed.

| test | verdict |
| --- | --- |
| The large atlas | Stricter: exactly the limit, in virtual time |
| A voter whose `member.json` hangs | Stricter: one more check, and none removed |
| The tables of roles and routes | Stricter: one more route, for operators alone |
| The node with no leader | As strict. It has no address for the leader, which is the case that it tests |
| `TestANodeThatHasMissedAPurge…`, whose nodes now hold all other calls | Stricter. It fails with the code from before its fix |
| `TestPackingGoesOnWhileANodeIsDown`, changed in 8b01dc8e | Stricter. It waited for any second pack. It now waits as long for all 13, with no chunk left loose, and plays each film |

## The drill's radio

`WritesPace` hid all idle time from a drill's sites. The drill's tests passed with it simply removed, but the drill was then wrong: sites took each wait of the shaper for a shortage of their own.
So the shaper now says for how long it has had bytes to carry, as the kernel does of a real radio, and the shipped rules judge the rest. Only the kernel's counter is left to `TestASocketIsBusy…`.

| a jam of 8 sites and 40 vehicles, one run each, side by side on a busy machine | on time | late | withdrawn |
| --- | --- | --- | --- |
| `WritesPace` | 634 | 1 | 48 |
| The socket's busy time | 431 | 10 | 125 |
| The shaper's busy time | 637 | 0 | 51 |

All three broke "a prompt no" at that load. The measured drills in the manual were not run again. `TestAShapedRadioIsBusyJustWhileItHasBytesToCarry` checks the count.
