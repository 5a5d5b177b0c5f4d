# Changed tests, read by someone who changed none of them

The first three sections cover e6fbeac to 799998a, and what [earlier checks](independent-check.md) had left eased or unread. The others name what they cover. Models made all the checks.

## Not as strict

| test | what was lost | now |
| --- | --- | --- |
| `TestALadderRarelyStallsWhereCellularIsAmple` | Its last two comparisons became sums over six seeds, after one failed. The ladder loses more on seeds 1, 2 and 6, and seed 5 gives nearly all of the lead | The comparison of cellular is back. That of loss is `TestKnownIssueALadderLosesOnAsMuchCellular` (0.0504 against 0.0486). The sum stays beside them |
| `TestAFullDiskOpensNoDoor` | It waits for the save, so no longer meets the gap before it. A new test covers a save that fails, but not a kill in that gap | A lone node now has no such gap (`TestALoneNodeSavesARevocationBeforeItAnswers`). One of several asks its peers (`TestAFullNodeThatMissedARevocationAsksItsPeers`) |
| The tests of damage to etcd | They ignored the record that each start writes | Only its last revision is left out |
| `TestDamagedSavedFilesAreNeverBelieved` | A sound twin gave the right number, even if the damaged file was believed | Each damaged file is also tried alone, and must give none |
| `TestCredentialsFollowTheirModel` | Mishaps draw from the seed, so its four histories were gone | It runs each seed with and without them |
| `TestPowerReturns` | Each early copy once, within 10% for 1%; and the bound of a fifth | 1% is back (0.45%). The fifth is `TestKnownIssueOverAFifthMovesBeforePowerReturns` (0.24) |
| `TestLittleMovesWhilePowerMayReturn`, now `TestEachMissingEarlyCopyIsFetchedOnce` | Three placements for one; and the bound of 4% | One is back. The 4% is `TestKnownIssueMuchMovesWhilePowerMayReturn` (17%) |
| The 15% cut | 0.5 for 0.6 asks no less, and 70% of those below target is still asked. But early rounds now come first, where it had one round of bulk | That workload is `TestKnownIssueOneRoundRepairsLittleOfACutBeyondTheReserve` (0.81 missing, for at most 0.7). With extra copies it also fills a disk to 98.2%, where 97% was the first bound |

## As strict

| test | why |
| --- | --- |
| `outrunLog` without `keepWriting`; `TestAMessageThatEtcdRefusesIsNotTakenForABug` | Stricter: no writer helps the node along, and a case is added |
| `TestAPurgeOutlastsARollback` | It waits in its set-up for what its comment took for granted. The rollback and the assertion are the same |
| `TestAStartFindsEverySlotThatAReadFinds` | The same slots, and the failed read must now be reported |
| The wait for SeaweedFS | Only its start is longer. Its own warm-up no longer tests retries by chance |
| `TestAPausedPublisherUndoesNothing` | The same outcomes. All three titles are now in hand at the pause, which they need |
| `TestAfterARestoreTheCauseIsNamedAndANewTokenIsUsed` | It deletes the lists to reach the same refusal. With them the site now recovers, which `TestASiteThatARestoredOriginRefusesHandsBackRevocationsAndHearsNewOnes` asks |
| `TestTheWholeListIsWantedOnlyWhenChangesWillNotDo` | The same call, without the new wait around it |
| `TestACallerThatDawdlesBeforeItsRequestIsNotNamedWhenItLosesItsPlace` | The old case is the first of four |
| `TestUpgrade` | The first release's folders have no tablet's credential, so they take every step as before. A second town is added |
| `TestWhatTheDiskRefusedIsSavedOnceItCanBe` | It reads what is in force, for a private field with the same value |
| Publishing's made-up segments, `.bin` for `.ts` | Such bytes under a media name are now refused, which has its own test. The assertions are the same |
| The search of the rule for starting | Its old scopes make the same moves |
| Known issues that were deleted or renamed | Each has an ordinary test, and what is left of a bug has an expected failure |
| rollout's `silence_test.go` (859c6da) | For today's rule. A refusal at an unknown address keeps the old bounds, and three new rows ask for a quicker verdict |
| origin's `overload_test.go`, wire's `limits_test.go` (859c6da) | Stricter: the host must be named, and a test is added |
| `TestAViewInProgressOutlivesTheOrigin` (bc8ce6e) | It takes a second verdict, so it is looser in the letter, but the first form was wrong: [`not-held` is right](../docs/neighbours.md) once no source is left, and it checks that. I tried allowing it only before admission, and the documented withdrawal failed that |
| The rest | New assertions, new arguments, or only moved |

## A wait of 4 s, from outside

The outside check had missed a tablet that waits 4 s for a silent access point. It timed only its own client, and took starvation off.

It now pauses an access point for up to 5 s under a real tablet, and times the hang-up with nothing taken off. A busy machine only adds time, so the
quickest of up to 12 tries must be within 1 s. A wait that is long only now and then can still pass that clause.

The product took 0.85 s. A binary with the wait planted took 3.1 to 3.3 s in all 12 tries, and broke this clause and no other. A doctored record shows the same in each run.

Since 8651b43 the check again kills an access point as soon as it shows a revocation.

## From 0a66de7 to 3630518

Five changes had given something up with no need. Each is back, and the product passes.

| test | what was lost | now |
| --- | --- | --- |
| `TestADiskThatHangsIsNotWaitedForOrOffered` | Its helper aged the hung call by a minute at every poll, so a limit of an hour passed | A minute in all. A planted hour fails |
| `TestATitleOpensAtTheFirstTryWhileItsManifestKeepsComing` | The manifest trickled for 8.5 s, and for 30 s in the known issue | 30 s. A planted limit of two tries fails |
| `TestTimeIsCountedOnceThroughLossesAndRestarts` | The odd seeds went to the new meter | Every seed runs with both |
| `TestKnownIssueAFullNodeThatMissedARevocationServesChunks` | In its successor the node is up at the revocation | `TestAFullNodeThatWasDownAtARevocationAsksItsPeers` has the first order |
| `TestKnownIssueAnEarlierNodesAuditIDRepeatsEntries` | It was narrowed, and the case that was fixed had no test | `TestAnUpgradedNodeLeavesOutTheOvertakenEntryWhoseKeyItIsGiven` |

These ask something else, for a good cause.

| test | why |
| --- | --- |
| `TestWhatCannotBeSavedIsNotUsed` | The meter's writes now work. Its old play with none [lost viewing time](bugs/chunk-given-before-its-time-is-saved.md), and the refusal has its own test |
| `TestFFmpegIsShownOnlyTheLargestVariant` | Its title now names one language, since hiding unknown ones [was a bug](bugs/language-named-only-in-chunks.md). The old title is in `TestFFmpegIsShownEveryVariantWhoseLanguageIsUnknown` |
| Three salvages that pass `TakeBucket` | The product now asks for it there, and the refusals have tests. Their assertions are the same |
| `check`, on a playback that never began | It passes one between runs that record no addresses, if an earlier run began that version. Earlier releases [record no more](bugs/check-alarms-at-an-earlier-tablets-restart.md) |

These are as strict, or stricter.

| test | why |
| --- | --- |
| `TestABackupOutlastsAPurge`, `mirrorOf` | They wait only in set-up or clean-up |
| `TestADamagedMeterRepeatsNoReportedTime` | It damages both of the meter's files, to reach the same state |
| `publishedAgainSinceACopy` | No restart brings the bucket's note up to date any more |
| Known issues of a salvage's forecasts, a damaged meter, a byte range, a short second part, mpv's languages, an old tablet's list and a lone node's revocation | Each has an ordinary test that asks as much |
| The rest | The first check's own changes, new cases, new arguments, or only moved |

### A failure in a full run

`TestCluster/tablets_and_restarts_keep_revocations` failed once: its tablet greeted a revoked access point for 4.5 s. The log showed that a ledger with no files had waited over a second for its "save", and then tried to write a spare copy with no name. All that such a save does is pack the list, so that was most likely starved. A ledger with no files now saves nothing. The test is unchanged, and it passed 30 more runs before that change too.

### On a starved machine

The tests that were added since 373bd39 passed four times with 22 test programs on four cores, but for one slow known issue of the planner, which was run alone. Those of the daemons then ran six times more, in 12 programs of 32 threads each on four cores. Four failed there.

| test | failed | cause | now |
| --- | --- | --- | --- |
| `TestOldBackups` | 2 | It asked each node once, and met an election | It asks again after a 503, and judges the first other answer. This change and the next are the checker's own |
| `TestThePageIsPaidForWhatItShowsOfALostView` | 2 | The page counts from its first `timeupdate`, so a late one loses the film's start: up to 1.2 s | The film waited for that event, until 1323daf fixed the page and took the wait out |
| `TestANodeThatStopsJustAfterADiskHangsCanStartAgain` | 3 | The stopping node's partner never paired. Most likely the product's own limits ran out: 1 s for a report, and 6 s to pair | Unchanged. 24 runs at once on 32 cores passed |
| `TestADiskThatHangsInMidSendCountsAsGone` | 1 | The client gave up on a silent access point, as it does after 850 ms | Unchanged |

## From 3630518 to 59ae007

One check was lost with no need, and is back. Nothing in `test/` or `origintest` changed.

| test | verdict |
| --- | --- |
| replica's `slow_test.go`, removed | It tested going round a slow disk, [which was undone](bugs/going-round-a-slow-disk.md). But it alone asked that a sector which fails slowly is told of after its client has left. `TestASectorThatFailsSlowlyIsToldOfThoughItsClientHasLeft` asks that again, and fails if the read ends with its client |
| `TestAClientsReadGoesRoundADiskThatHangs`, now a known issue | Its bug is open again, and in the README. It asks for the same bytes within 5 s, where it gave 30 |
| `TestReelsMustDecodeInTheirListAsTheyDoAlone` | Its large H.264 file is 320x180. The old one has pixels of 16:15, so [taking it was a bug](bugs/reel-gets-the-first-ones-colours-and-shape.md). A change of size must still be taken, and one of shape has its own test |
| `TestAHungReadIsDamageAndASlowOneIsNot` | Its 16 hung reads are of 16 copies, [as the product now counts](bugs/crowd-at-hung-sector-healed-but-reads-nothing.md). The assertions are the same, and a crowd at one copy has its own test |
| `TestOldBackups` (4ded5bf) | It waits out a 503, which is no verdict. The first other answer must still be the 403, so one acceptance fails it |
| `TestThePageIsPaidForWhatItShowsOfALostView` | 4ded5bf eased it, and so hid a bug of the page. Since 1323daf it is as it was, and the page's first moments have their own test |
| `TestTheFlowModelAndAtlasAreMadeAnewWhileANodeThatMayHaveThemIsAway` (d0d08fa) | Stricter: it waits for new traffic, where a new model would also do |
| `TestATitleOpensAtTheFirstTryWhileItsManifestKeepsComing`, `TestTimeIsCountedOnceThroughLossesAndRestarts`, ap's `age` and its callers | Stricter: they are the last check's own changes, above |
| `raiseQuotaAlarm`, `revokeBesideAStillMirror`, `takeSeat`, `named` | The same steps in the same order. Three were split in two, and `named` closes its client |

## From 04da27c on

Up to 422cd91, about 90 test files were changed or removed, apart from moves. Where the reading left a doubt, the fault that the test should catch was planted.

These had become weaker. Each is strict again, and the product passes.

| test | what was lost | now |
| --- | --- | --- |
| `TestPromisesFromOutside` | Its probes came as the operator, who needs no [pass](embargo.md). An access point that ignored every pass broke no clause | They come as a tablet, and show passes. That fault breaks "an offered chunk is held", and the time of verdicts. The census stays with the operator, and so does `TestUpgrade`, whose earlier origin gives no passes |
| The tests of purges, through `awaitGone` | None of them had changed, but the meaning of 404 had: while sweeps fail, a purged chunk is withheld from the operator too. With every delete failing, all four that were tried passed | A chunk that is only withheld is not gone. All four fail |
| `TestADASHPackageWithPartOfAStreamIsRefused` | Its empty segment is now refused earlier, so no test of DASH failed without the rule for a stream that ends early | It also has a segment with only its first box, and fails without the rule |
| `TestASlowGatewayIsReachedAndKeepsNoSpareConnection` | It asked for three attempts, and then for eight or more | Eight or nine |
| Cases that were dropped from tables | Four broadcasts with a second picture, a long step back of a clock, and time from a tablet whose clock has since been set. `TestAJoinedBroadcastGetsNoFrozenStretch` took any refusal of a join | All are back. The four broadcasts must be refused by default, and pass with `--leave-out` |

These ask something else, because the old test was wrong, or held the product to a fault.

| test | why |
| --- | --- |
| `TestBroadcastMayBeginAndEndAnywhere` has `--capture` | Half a file [was taken for the film](accounting-for-a-video.md). The refusal by default has its own tests |
| `TestAChunkThatWasBegunStaysInItsRung` | Its last case asked for another rung after a rewind, which [could tear a chunk](one-body.md). It now asks for the same |
| `TestGapsThatNoMarkSettlesNeedTheOperatorsWord` | Slides with a marked splice were refused. They now [come out right](accounting-for-a-video.md#splices) with no flag, and as before with it |
| `TestEveryMethodThatBrowsersDecryptIsChecked` | It asked for a warning, and now for a refusal |
| A slip of the clock, lists with unknown columns, points that may be thousands, a variant with no `BANDWIDTH`, Vorbis reels of two encoders | Each was taken, and is now refused. The upgrade steps say so |
| `TestALadderLosesLessThanItsLargestRungOnAsMuchCellular` has 24 cities, for 6 | It was changed after it had failed, so 48 further cities were run. The ladder leads there by 0.015, with a standard error of 0.005, and loses in 22. Six were too few: their lead is 0.002, with an error of 0.004. The 24 have 0.004 and 0.003, so they too may turn by chance |
| The table of months | Time on which two clocks disagree was filed by a guess, and is now kept apart. Each kind of wrong clock still has a row |
| Salvages | Every used bucket needs `--take-bucket`, so the tests of finer guesses now ask for that refusal. Six fail without it |
| Tests that show a pass, or publish the title whose time they claim | The same assertions, after a step that the product now needs |

These are as strict.

| test | why, or the fault that it caught |
| --- | --- |
| `TestAStepBackCountsAgainUnlessItComesWithAnotherSound` | The known issue had no sound track, so it showed a rewind, which does count again. With changes of sound ignored, five cases fail and both rewinds pass |
| `TestChunksThatPassedThroughMemoryArePulledAgain` | It fails if every pull is kept |
| `TestAPurgeOutlastsARollback`, `TestAStartDeletesAWriteThatAPurgeOvertook` | Both fail with no sweep at a start |
| `TestAPurgeDeletesCopiesThatWereStillOnTheirWay` | It fails, 3 of 3, if a write that was overtaken brings no sweep |
| The salvage's tests of a slow bucket, a node's slow way to it, and a damaged save | Each fails without its rule |
| `TestCluster/a_tablet_brings_the_news` | The old one raced its own set-up. It fails if the tablet keeps no proof, and now also asks that the site had not switched before |
| `TestCluster/a_crowd_outlives_the_origin` | The same agents, steps and limits, from a second process, as real agents are |
| Four tests of an access point, in virtual time | The same bodies and limits. A limit of an hour for a hung disk fails `TestADiskThatHangsInMidSendCountsAsGone` |
| `TestFFmpegIsKeptWaitingForAHeldChunkWhoseTimeCantBeSaved` | It asks for bytes on the connection, and then for the exact chunk. Filler that can't be saved [must no longer be sent](one-body.md) |
| `TestKnownIssueALadderLosesOnAsMuchCellular` | Its one seed no longer shows the bug, so it tries six, and is closed only if all pass. Seeds 2 and 6 lose |
| `TestKnownIssueALostManifestHoldsUpPurges` | It reads the disk, since the chunk is now refused at once |
| Tests of a contact | The client's run over both protocols, with the same limits. A tablet's stand-in access point speaks only the new one. The size of a pong is checked only as a divisor of what came |
| Tests of nodes and agents from before 04da27c | They went with that code. Those of stored data stay |
| `TestAStagedChunkBidsLessThereAndHere`, `TestStagesNothingBeyondAFork` | The same limits, in a crowd of 5, since [nothing is staged](picture.md) in a full one of 10 |
| `TestNoCopyAheadIsCountedOnWholly` | The same ratios, with copies at full radios. It now also asks that one at an idle radio is surer |
| The rest | Known issues that became ordinary tests or documented limits, new cases, new arguments, or only moved |

## After the leader's queue, the backhaul and the passes

A model that wrote none of these judged them by reading alone. It found four weaker.

| test | what was done |
| --- | --- |
| The outside probes, which first left the title that may be purged to the operator | Mended as it proposed: tablets probe all as before, only a purged version is excused, and the operator probes on top. [A second reader](#the-passes-and-the-outside-probes-read-again) found it as strict |
| `TestAPassThatIsUndatedOrFromBeforeAPurgeIsLeftToTheOriginWhileItAnswers` | It stays weaker, since [the promise was eased](embargo.md#after-a-purge) for a prompt verdict. A new test holds both waits |
| That wait, since showing a refused pass again renewed it | Fixed for a dated pass, with that test. Not for an undated one, as below |
| The planner's test of memory, which lost its bound on bytes with the samples that it counted | The bound is back, in `TestTheJourneysOfALadderFitTheMemoryThatIsCountedForEachSite` |

The rest are as strict, or the old one was wrong.

| test | verdict and why |
| --- | --- |
| A doubted pass for each track | No way to a film under embargo. Only a verified pass's own tracks are entered, one that is out of date excuses nothing, and a refusal ends all of that pass's tracks. `lastDoubted` is only shown to the origin. A full table is emptied, which refuses |
| faultsim's harness | As strict. The same draws in the same order, `planSeconds` is zero in every old test, and `Finished`'s error was ignored before too. The leader is told of the fleet only on a change, as a real one is, so it no longer gets a fresh census at each tick |
| `TestPowerReturns` | Its text and limits are unchanged. The simulator's origin now runs several jobs and lets `ErrOvertaken` pass, which the product now gives by design. Any other error still fails it |
| `TestKeepsItsRoomAndFinishesUnderRandomAnswers` | As strict. Its model keeps a cut cellular piece, as the tablet now does. That allows a later offset, and counts the same bytes against the room. The seeds and limits are the same |
| `TestThePageActsOnTheFirstRefusal` | The old one was wrong: it counted a refusal of subtitles, on which the page rightly doesn't stop. The film must still be refused exactly once, with the same words |
| `TestAChunkThatWasBegunStaysInItsRung` | The old last case asked for another rung, which could tear a chunk. It now asks for the exact bytes of the same one. The other four are unchanged |
| `TestAnIsolatedNodeGivesNoStaleAnswer`, against 04da27c | As strict. The same isolation, refused look-up and verified bytes, with the pass that the embargo now needs |
| `TestFFmpegIsKeptWaitingForAHeldChunkWhoseTimeCantBeSaved` | changed-tests.md has a verdict, and its file has not changed since 422cd91 |
| `TestTheWholeListIsAskedForAgainOfANodeThatLagged` | As strict. A gap now makes it want the whole list, and only the second answer ends that |
| Two tests of a whole notice for old tablets, the ledger's case "a client asks for it", and a pair's case of a partner that keeps no links | They went with the code for programs from before 04da27c |
| `TestGapsThatNoMarkSettlesNeedTheOperatorsWord`, `TestEveryMethodThatBrowsersDecryptIsChecked` | They follow the product: the right length with no flag and the old one with it, and a refusal for a warning |
| `TestBroadcastMayChangeItsPictureAndChannels` | Stricter: it needs no `--drop-late-frames` |
| The rest | The same assertions: a lock for a rider's events, new helpers, renamed calls and constants, and a comment |

## Thirteen tests of 04da27c that are gone by name

A model that changed none of them read each beside what replaced it. No check that still applies was lost.

| test | verdict |
| --- | --- |
| `TestALongPlanOfAnEarlierLeaderIsAskedForOnce`, `TestAReaderInMidUpgradeGetsChangesThatDoNotOverlapOnceEach`, `TestTheAuditLogStaysInEtcdWhileANodeIsOfAnEarlierRelease` | Their earlier node has no route for marks, or reads the log by its keys. That is older than 04da27c, so they went with their code |
| `TestAPairWaitsUntilTheThirdIsGoneAndThePartnerKeepsLinks` | `TestAPairWaitsUntilTheThirdIsGone` has its first half. Every node of 04da27c keeps links, and today's still tell it that they do |
| `TestASalvageOfAnOlderCopyUndoesNoChangeThatAddedNoObject` | Stricter as `TestASalvageOfAnOlderCopyUndoesNoChangeThatTheBucketHasNotSeen`: it must refuse with no note in the bucket either |
| `TestATabletsWrongClockMovesNoViewingToAnotherMonth`, `TestAWrongClocksViewingCountsInThePresentMonth`, `TestAnOriginsClockThatLeapsMovesNoViewingToAnotherMonth` | They held a guess at which clock is right. `TestTimeCountsInAMonthOnlyIfBothClocksAgreeOnIt` has each of their clocks, and asks for all the time, once, and in no wrong month |
| `TestNoTitleIsNewlyPlacedBeforeAReleasesFirstLink` | Stricter as `TestAReleasesPlacedTitlesAreThoseThatItBroughtWhateverTheirTimes`, which also looks after that link |
| `TestOnlyASlipWithinARecordingMaySetItsClockBack` | `TestOnlyJitterMaySetAClockBack` has the same six rows. The slip lost frames, and now needs `--drop-late-frames` |
| `TestThreeDecimalsInEveryRowAreDecimals` | It was wrong, since 12.347 may be thousands. `TestThreeDecimalsInEveryRowMayBeThousands` asks for a refusal, and for decimals with the flag |
| `TestTheReadmeNamesJustTheTestsThatMakeRuns` | Renamed, and the same but for the page that it reads |
| `TestTheRungsOfALadderShareTheirJourneys` | The same 160 kB a site is now asked of the real heap, where it was a sum. The product takes 30 kB. The samples that it counted are no longer kept, which another test asks |

## The passes and the outside probes, read again

The probes of 7242b41 are as strict. Tablets draw from all titles again, and the operator's probe has its own random stream and no excuse. A tablet's is excused only a version that was replaced or withdrawn before a purge began. Wrong bytes and a surplus offer are never excused.

It found two things at the access point. Both are mended. A refusal does not stick for a pass that is ahead of the site's clock, which an older test requires.

| what | how it was seen | the mend |
| --- | --- | --- |
| A refused pass with no date is renewed when it is shown again. It then gets offers whenever the origin takes over 60 ms, and chunks while that is away | `TestShowingARefusedPassAgainDoesNotRenewIt`'s steps, with `isGood` false, are excused | Give `doubtedPass` a field for the refusal, and let `doubt` go by that alone |
| That test enters the refusal by hand | With `inquire` noting no refusal, it passes, and so do both tests named `TestAPass...` | In the test of a pass from before a purge, show it again on the first connection once the origin is away, and ask for a refusal |

## From 725727d to 9849fb6e

About 160 files of tests and their harnesses changed, most only in names. A model that changed none of them read them, and planted three faults, one of which is above. No fault test has another seed, limit or workload, but for the rule of a release's rest, below. `test/outside` changed only in names.

These were weaker. Three are mended as proposed. The second has a further row in its own test instead: a plan that is due, with no change of titles, keeps no cut-offs.

| test | what was lost | the mend |
| --- | --- | --- |
| `TestCutOffsAreKeptOnlyForTheDisksAndTheCatalogueThatTheyWereMadeFor` has three new sites, for one | A release now keeps its cut-offs beside one new site, which gets nothing until the next plan. Neither `TestAChangeOfTitlesKeepsTheCutOffsAndTheHourOfTheScheduledPlan` nor `TestSchedulesOfReleasesInSteps` fails if `keepCutOffs` forgets the old fleet, and so that plan | A row in the first of those whose basis has one site less, and whose pending basis must still have |
| That test's row "a publish when a plan is due" | It is reversed on purpose, but no row asks that the plan follows | In faultsim, with `inSteps`, publish when the daily plan is due, settle, and ask for a later `Basis.At` |
| `TestDASHGoesOnAfterItsFirstStreamHasEnded` | It now calls the cutter, so nothing gives this package to `Publish`, which keeps its bytes. The product passes | Ask for the 4 s of both `publishDASH` and `cutDASH` |
| `TestAViewThatBeganOnAnOutlineGoesOnAtTheRoadside`, which is new | The roadside had to bring 35 chunks of 40, and now of 51, since cellular races the meeting | Count what cellular has brought or begun at the join, and ask for all the others |

These held a rule that was replaced on purpose.

| test | why |
| --- | --- |
| `TestTheRestOfAReleaseWaitsForIdleHours`, now `...TakesWhatViewersLeave` | [The rest now uses the day's idle time](steps.md), and must begin within 400 s. The crash and the final bounds are the same |
| `TestStepsByLevelsKeepTheirBudgetsAndBringTheBestFirst` | A title may gain its copies over several steps, so the smallest rung is whole only at the end. The budget is now each site's, and the final miss is within 0.003, for 0.01. A new test has the floor on a budget's use |
| `TestKnownIssueCopiesThatArePutOffPileUp` | Its aim is withdrawn |
| `TestAStartWithNoWiFiIsAsBoldAsAPlayerByItself` | [A start is now quicker](quick-start.md). Its successor asks for the exact rung at three rates, the old one among them |
| The case "DRM" of `TestWholeDASHIsPublishedOrItsTrueCauseIsNamed` | CMAF with DRM is now published. WebM is still refused, as are ten other cases |
| The tests of cutting, in CMAF | The same bounds. MPEG-TS is cut only to mend, and has one test, which cuts both times with today's code |

These are as strict.

| test | why |
| --- | --- |
| `TestThePathFollowsItsRoundTripButNotOurOwnQueue` | The same rates, trips and bounds, and its 25 s is the old `trialRest` and 5 s. Its model now smooths as the kernel does, and downloads may be held for only 2% of the time, so pauses can't buy the short queue |
| `TestKnownIssueAGrownRoundTripIsUnderestimated` | An ordinary test has the same three fills and 30 s, and bounds on both sides |
| `TestTheWaitForATitleToOpenCountsTowardsItsStart` | At its old rate the new rule gives the smallest rung anyway. At the new one, only the wait does |
| `TestNoGetBeginsThatAProbeWouldEnd` | Unchanged, and it still failed with `awaitsProbe` planted false. That was tried before 054b24a1 |
| `startStocked` | A disk's sweep now writes only its last record, so the wait is for the same moment |
| `TestABackupOutlastsAPurgeOfWhatNoNodeCanSayIsGone` | Its batches are empty, so the backup meets the same 503 and purge |
| `TestAStartFindsEverySlotThatAReadFinds`, `TestADeletionSparesTheSlotsThatAStartCouldNotRead` | The same damage and counts, through today's calls |
| `TestOperatorsReadsQueueApartFromSummariesAndEndWithTheirCallers` | It holds today's queue and the lock, for the same second |
| Tests of the agent and two of relays, in virtual time | The same bodies and limits |
| `TestNewsIsChargedWithinATenthOfItsEncoding` | The same tenth, of the differences that are now sent |
| `TestAnyAskThatPassesIsAnsweredWithinItsBounds` | It draws one more field, so its cases are others of the same kind |
| The drill | Timers may be 1 ms late, as the product's are, and 4 ms at an access point. No bound is wider for it. Only tablets with room for a stock start with one |
| The rest | New cases, new arguments, renamed calls, or only moved |

`bench/leader.sh` is no test, but `withdraw_cpu_s` now leaves out what the leader uses when idle, and is measured first. It can't be compared with its earlier figures.

## A third reader
| test | verdict | done |
| --- | --- | --- |
| `finishSteps` | Its first limit was less than the link needs, and its second 1,500 s too long | It now has the link's time and 120 s |
| `TestTheRestOfAReleaseTakesWhatViewersLeave` | It sped the links up before it settled | It now settles beside the viewers |
| `TestSitesThatOverstayAreRepaired` | Eased: three empty rounds delay the first bytes by 21 s, in unannounced cuts too | Its first form is a known issue. The cause is not found |
| A plan that is due follows a release | The new row follows no release | Open: it wants a test in faultsim |

It also saw 6 to 8 early copies stay short for 1,600 s at a site that is 75 times slower than it knows, while later chunks arrived. That was [traced later](bugs/repair-is-done-with-copies-missing.md#early-copies-that-stayed-short-at-a-slow-site).

## A fourth reader, of the changes since b28e8f6a
| test | verdict | why |
| --- | --- | --- |
| `TestViewersAndFillingShareTheOriginsLink` | Eased, and now as strict again | After it had failed, parts of unfinished transfers were counted towards its floors. They now count only towards its ceiling. Filling has 10.4% of the link, where it needs 10% |
| `TestCutOffsAreKeptOnly...`, less its power cut | A rule [reversed on purpose](levels-only.md) | Its successor has the same six sites down, and asks for no bytes and no shortfall |
| `TestOnlyOperatorsAndPeersGetIn` | A rule [changed on purpose](roles.md) | A monitor may list titles. All other callers are refused as before |
| `TestTablesSlowDownWhileTheLeadersPulseIsLate`, removed | Replaced | Its function is gone. `TestTablesNearlyFillALink...` bounds the queue itself, at 60 and 100 MB/s |
| `firstPlacementOfALeaderThatHears` | As strict | It skips a commit that has no placement, within the same 30 s. Both callers begin with none pending |
| `TestANodeThatBeginsNoMoreReadsIsNotHealed` | As strict | The same body, in its own process. The cause of its one failure is known only by reading |
| `TestUrgentRepairYieldsToDeadlinesButNotToStaging` | As strict | The old order still passes, but stages nothing. `TestTabletsAreToldWhatUrgentFillTakes` has that refusal |
| `TestNewsIsCharged...` | As strict | One call became two, as in the simulator |
| `steppedTown`, `blackOut`, `watch`, `readOnlyWhile` | As strict | Only moved: the same faults, draws and limits |
| The drill's judge and audit, and the stopwatch | As strict | Batches are checked against their hashes, and the same copies are counted. Only offers after a run's end are left out of its score |
| The rest | As strict | Renamed calls, more cases, or more tests at once |

## Shaka's first guess
`TestStockPlayersDoNoWorseThroughTheTablet` no longer lets Shaka go by Chromium's guess at the link. That is weaker in the runs in which the guess was high: [the figures and the options](quick-start.md#shakas-first-guess).
A second reading, by a model that had written neither change:

| change | verdict | what was done |
| --- | --- | --- |
| 40f4fc74, Shaka's guess | Weaker | The tablet now matches Shaka's better case. `TestAnEarlyFallCostsNoMorePictureThanShakaLoses` holds it to that in virtual time, and `-full -roads early-fall` in Shaka with both guesses. The short form keeps the low guess, since with the high one a pause of 0.6 s fails it |
| ec6ba1e7, the fall at 4.5 s | Not weaker: at that time the earlier tablet chose the rungs that a real one did | It is that ordinary test now |
| 054b24a1, the rates in `tablet/start_test.go` | Weaker. The old rates held the limit between 0.44 and 0.64 s, and the new between 0.56 and 1.06. It passed with the limit at 1 s | Two more rates hold it under 0.63 s. The other tests there, and that in `mixed_test.go`, were as strict |
