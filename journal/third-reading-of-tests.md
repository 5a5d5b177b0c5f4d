# A third reading of changed tests

A model that wrote none of the changes read every change to a test file of aa21c153, up to e70e2e08: 133 files, and 72 names of tests that had gone.
Most of the new tests had never been seen to fail, so it also planted faults in the product. Each was behind a switch in one build, which cost a minute and not a build each.
Each fault met the tests that seemed nearest, and not the whole suite. A verdict that names no fault rests on reading. Nobody else has read the reader's own repairs.

## A lost check hid a bug

The old tests of earlier releases' files revoked a tablet, which a notice leaves out. The new ones revoked only an access point, and flipped bits in only one of six forms.
With both put back, one flipped bit in an origin node's file passed for sound, without its revocations. That file has no checksum. aa21c153 checked its seal, and the new reader
took a failed seal for a list from before seals. It checks the seal again, and `TestAnEarlierReleasesFileKeepsWhatItsNoticeLeavesOut` failed before that.

## What else was weaker

| test | what it missed | now |
| --- | --- | --- |
| The spare copy's tests, and the dead disk in `TestCredentialsFollowTheirModel` | A kill. They now stop in order, which writes the spare copy once more | `TestWhatADeadDiskRefusedIsInTheSpareCopyBeforeItIsInForce` |
| `TestASiteWhoseListIsDamaged…` | A site that honours passes with its list lost, since the check of credentials now refuses first. An open catalogue has no such check | It also tries an open catalogue, and a list from a passing tablet |
| `TestAClusterThatIsFoundedOnNothingInheritsNoPurge` | It went with its package, and only devices had a test in its place | It is back, on a real node |

## Planted faults

| where | noticed | not noticed, and now guarded |
| --- | --- | --- |
| A restored origin's gate | Open to look-ups, or to chunks. One site is enough. Tablets are awaited | Open to leases, or to the list of titles. New or revoked sites are awaited. Any hand-back is a vote. A replaced credential votes. Half is enough (by reading, a command's test checks that) |
| The stop after a rollback | It never stops. It stops for another cluster's list | It goes on after a later era. It takes another cluster's parts |
| A purge's confirmation | It waits for nobody. Any version confirms | |
| Another cluster | A site takes its orders, honours its passes, or asks it for a tablet. The origin takes the site's stream. A node keeps the old cluster's list | |
| A site | It ignores a purge, lets a node that is behind overrule the list, or passes on a look-up without catching up | It honours a pass with its list lost. A tablet's list ends that loss |
| A held film | It ignores a purge, a ban, a lost list or a title's mark. It never asks over cellular | It ignores a welcome. It never asks the site that it stands at |
| The list's files | A revocation is not saved first. No checksum | A purge is not saved first |
| Cellular | No bound by seats, by the modem, by the tablet or by the way | No bound by the meter. A long silence earns without limit |
| The inventory | It outlasts an era, ends at its first page, skips a page, takes a stale result, or deletes an unchecked track | |

`TestAHeldFilmStopsAtTheNextSite…` passed with welcomes ignored, since a look-up through the site names the list's version too. The new test's site gives no look-ups.

One fault is still not noticed: a site that can't reach the origin refuses a void pass as unanswered, and not as gone. It refuses either way.

## The forks

Three tests now lengthen the lost log with tokens, and not with commits of a title, which would stop the cluster. Each token is still a write to etcd.
With the leader's check for a fork taken out, all three meet Raft's panic, so they guard [what they did](bugs/longer-forked-log-crashes-the-leader.md).

## Changed on purpose

- The tests of doubted passes, hearsay, twins, and bans that an answer lifts went with their machinery. Each rule that still holds has a test on the list or the inventory.
- `TestCredentialsFollowTheirModel` has the same seeds, and checks tablets against all credentials. It no longer asks that tablets hear only of access points, since they now hear of all.
- A slow AVI with B-frames, and a stray quote before an inch mark, moved from the files that pass to those that are refused.
- The test of overheads runs in virtual time with the same assertions. It counts bytes.

## An unsteady test

`TestAHeldFilmStopsOnceTheOriginHasRefusedAChunkForItsPurge` failed 6 of 40 runs on crowded cores, and at first passed for the catch of two planted faults. So read which test has failed.
A download that was dropped stopped waiting for the list, and its refusal still reached the player. With that wait kept, it failed 0 of 80.

## The runner

On a small module, `test/run` exits with 1 for a failed subtest, example, seed of a fuzz test or known issue, and for a panic, a time-out, an exit with 0, a data race and a test that doesn't build.
By reading, it runs the tests that the old Makefile did, with the race detector in the same packages. `go vet` has moved to `make lint`.

It passed a package that has no tests and doesn't build, which `go test` fails. It now builds those too.
As before, a known-issue test runs only if its package has a file named `known*_test.go`. Today all have.
