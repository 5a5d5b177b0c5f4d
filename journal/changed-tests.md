# Changed tests, read by someone who changed none of them

This covers e6fbeac to 799998a, and what [earlier checks](independent-check.md) had left eased or unread.

## Not as strict

| test | what was lost | now |
| --- | --- | --- |
| `TestALadderRarelyStallsWhereCellularIsAmple` | Its last two comparisons became sums over six seeds, after one failed. The ladder loses more on seeds 1, 2 and 6, and seed 5 gives nearly all of the lead | The comparison of cellular is back. That of loss is `TestKnownIssueALadderLosesOnAsMuchCellular` (0.0504 against 0.0486). The sum stays beside them |
| `TestAFullDiskOpensNoDoor` | It waits for the save, so no longer meets the gap before it. A new test covers a save that fails, but not a kill in that gap | A lone node now has no such gap (`TestALoneNodeSavesARevocationBeforeItAnswers`). Of several nodes the bug is open, and is `TestKnownIssueAFullNodeThatMissedARevocationServesChunks` |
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
