# What was split, merged and left

## The problem

At 04da27c, `internal/` had 84 sibling folders, five types had 100 methods or more, and some logic seemed to be written twice.
The folders now follow [a chunk's way](../docs/architecture.md#a-chunks-way). This entry says what became of the rest.
Methods are those declared on the type, and an embedded part counts as one field.

## The large types

| type | methods and fields at 04da27c | now |
| --- | --- | --- |
| `ap.Daemon` | 154, 63 | 21, 10 |
| `tablet.Tablet` | 129, 38 | 63, 37 |
| `fleet.term` | 121, 39 | 30, 19 |
| `catalogue.Catalogue` | 109, 32 | 4, 7. It embeds six parts, so callers still see all their methods |
| `rollout.Leader` | 100, 17 | 26, 10 |

`Tablet` is only half done. Its contact, spool, HLS server and viewing time are types of their own, but most point back to it and share its lock.
The largest types are now `origin.service` with 132 methods, `serve.Scheduler` with 109 and `member.Member` with 82. None of those was split then. [The origin has been since](origin-parts.md).

## Merged or deleted

| what | result |
| --- | --- |
| `floor` and `airtime` | They are one package. Both bounds stay, since the second is more exact where only radios bind. `--disks` [gives at most 0.001](floor.md) on the whole city, but stays, since 04da27c's manual has it |
| The leader's allowances for old access points | It held back rungs and heirs, and rewrote singles as gaps, for those that could not read them. All of 04da27c can. Access points still report their versions, since a leader of 04da27c goes by them |
| The test for a refused credential | It stood five times, and is now `wire.CredentialRefused` |
| The wait in `wire.Gate` | It stood twice |
| The drill's nginx peer | [Deleted](earlier-drills.md#the-nginx-peer-is-gone) |
| The patterns of `publish/licence.go` | A list of plain remarks has replaced them, and the file has gone from 146 lines to 90 |

Three small cities simulate to the same JSON before and after, and give the same floors: a plain rush, a street release and a worst evening.

## Left as it is

| what | why |
| --- | --- |
| `durable` on google/renameio 2.0.2 | Its `CloseAtomicallyReplace` syncs the file, but not the folder, so `SyncDir` would stay. It could replace the 13 lines of `install` and little more. Its temporary names are random, so each power cut in mid-write would leave a file for good, where ours uses one name again |
| Retry loops on cenkalti/backoff | In each of the four that were read, the doubling and the jitter take two to four lines, and setting the library's intervals takes more. The rest of each loop is its own rule for when to stop or start afresh |
| One log for `trace` and `activity` | They share six lines, which open a file. `activity` is the JSON that users get with `--activity`, and `trace` is what `drill --judge` reads again, so either change would break a format. `transcribe.go` has 93 lines, and much of it adds what a device can't know, such as the scenario's contacts |
| The simulator's own fill and pull, 1,333 lines | They take their choices from `holder` and `relay`. What differs is that they count bytes in place of copies, and merging that would change every simulated figure |
| `check/resumed.go` | Only tablets older than 04da27c need it, but it reads histories that they have stored |
| `plan.Input.SharedLanes` | Only tests set it. They need tables without rungs, to show that a stored one can still be planned from |
| `trust.NewAuthority`, `backup.Save`, `origin.Restore` and `origin.Salvage` | Only tests call these, 115 times in all. Each has one to five lines |

## Looking for twins and dead code

A search for repeated runs of six lines gave 799 pairs, and 61 once tests and imports were left out. Three of those were the same to the letter, and none was the same logic.
Comparing whole function bodies, with variables renamed, found the refused credential, which is too short for the first search.
`deadcode -test` finds only `mobile.Config.AddTranslation`, which is there for Android apps to call.

## Tests that changed

| test | change |
| --- | --- |
| `TestRungsWaitForEveryAccessPointToReadThem` | Its three cases with an older access point went with that code. As `TestAPlanHasRungsWhetherOrNotTheActiveOneHas`, it requires rungs after both kinds of table |
| `TestAnOlderAccessPointIsGivenNoSingles` | It went with that code. Two other tests of `plan` require that a returned fleet has its first placement again |
| `TestSinglesAreExactAndHaveAFormInTheFirstVersion` | As `TestSinglesAreExact`, it lacks only the two lines about the deleted `Share.Plain` |
| Those of `airtime` and `table` | They call the same code by other names |
| `TestUpgrade` | It has lost the flag `-older-predates-rungs`, and checks what it did without that |
