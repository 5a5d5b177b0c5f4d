# A hand-back holds a title, and never deletes its film

Devices hand a restored origin the purges that its backup lacked. A purge of the backup's current version may have been a takedown, or the routine purge that follows a new synopsis.
The origin [guessed which](withheld-heirs.md) from the likeness of tracks, and deleted unless it could make the lost version again. Two rounds mended that guess, and independent tests then found eight more ways to make it wrong.

## Options

| option | why not |
| --- | --- |
| Mend the eight ways | Each mend had brought the next way. A guess that deletes is wrong for good, and this one needed a store, a manifest and the right order of sites |
| Withdraw the title, and no more | The night's purge deletes withdrawn titles |
| Hold it, and let it back by itself if it was only replaced | The replaced film may be the wrong file, or have the poster that had to go. And letting back needs the store, which a hand-back must not wait for |
| Give each era's versions numbers that no other has | It would spare a publish from a late purge of the same number, but every user sees the numbers, and it saves no film |
| **Hold it until an operator decides** | Chosen, and the only one that was built |

## The rule

`Title.Merged` and `Title.Bereft` in `model/withheld/hold.go` are all that a hand-back does to a title, and neither takes its current film. `Title.Purged` is the one place that does.
A held title is `withdrawn` to every part that knew that state, with a set of reasons beside it. Checking the first design changed five things.

- **A withdrawal holds too.** The design held only for purges, recalls and horizons. But a stale site can bring a withdrawal that was lifted, and a backup can have one. The night's purge would then have taken a live film.
- **Letting back is no word on any term.** A publish over a withdrawn title stamps a lifting and a recall in the present era. Those would outrank what a late site has yet to bring, and it would stop handing that back.
- **A routine purge on a restored origin is a cull, not a recall.** For the same reason, and because every title would look recalled after a second restore.
- **No record of what was derived from what.** We meant a late recall to hold only versions made from the recalled one. But the origin can't tell a rating that was given from one that was taken over. So a late withdrawal or recall holds whatever was published in ignorance of it.
- **Four kinds, not two.** With only "replaced" and "taken down", a bulk purge would have deleted a film whose rating was merely raised, or whose reason had left the list.

A purged version that is kept lists its own purge for as long as it is kept, so no horizon counts it among the living.

A node of 4616f6b5 would delete on a hand-back, or at a routine purge. A staged file that it refuses would stop only node 1, and no salvage of an outside etcd. So the catalogue itself gets a record of format 2, on which that release's mirror stops.

## The model

`TestHandBacksFollowTheModel` drives a real origin through 100 moves for each seed, and knows only what operators did. 48 seeds pass as it stands, and each run of the tests takes four. It found one fault of ours.
A node remembered each entry that it had merged, to pass over repeats. But entries leave the list, and a late site then owed one for ever. The memory now lasts only while the origin is closed.

With a routine purge that takes held films, all four seeds fail. With a let-back that outranks a late word, none does, and only `TestALateWordHoldsWhatWasMadeOfTheFilmMeanwhile` shows it.

`TestDevicesFollowTheModel` has no stores, and so runs thousands of histories. It now also checks that no merge takes a current film, or withdraws one without holding it.

## The time to open

`BenchmarkHandBack` restores three nodes with 10,000 titles that were all purged since. 1,000 sites then begin at once, and each sends its whole list. Nodes and sites shared four cores of a machine that was overloaded by other work.

| | opens after | refused requests |
| --- | --- | --- |
| This design, in two runs | 31 s and 33 s | 35 and 0 |
| 4616f6b5, in one run | Unknown: it was stopped after 8 minutes with its set-up, where ours ends in 2 or 3 | |

Of the nodes' processor time for the returns, 62% went on signatures and decoding, and 19% on merging. A memory of the parts that have been checked would save most of the first, and has not been tried.
Real sites send less, since they leave out what the origin's list has gained meanwhile. This has not been run with real sites or on several machines.

## What it cost

- One command after a restore. Until then, a title whose old version had been purged does not play, where a change of details had come back by itself.
- Sites give a held title's room to others at the next placement, and fill it again once it is let back.
- A film that is let back has the backup's poster and synopsis, even if those were the reason for the new version. Publishing brings the lost ones.
- Publishers wait until the origin opens.
- No node of 4616f6b5 runs on a catalogue that has been restored since, nor on its backups.
- A restored origin of 4616f6b5 listed each routine purge as a recall. Titles that it purged are held as recalled, and must be let back by name.
- Without tests, the change deleted 410 lines and added 895, of which the commands and their API are 300.

## What an independent test found

Within half an hour of the landing, on real processes. Each was a place where we had traded safety for convenience.

| find | our mistake | now |
| --- | --- | --- |
| A title that the backup had as withdrawn, and only a late site knew to be live again, went at the next routine purge | We doubted an old withdrawal only while the origin was closed | A purge holds any title whose withdrawal is from before the restore |
| New details for an embargoed title hid a raised rating that a late site brought | A title had one recall, and the present era's outranked all lost ones. We knew of a rarer form, and had listed it as open | The list has a recall for each restored era, under a key of its own. That closed the rarer form too |
| The manual said to withdraw a postponed title before `reopen`, and the night's purge deleted it | A closed origin refused all dates, and we wrote a way round that | It takes a commit that keeps the version and only narrows its dates |
| A title that one restore had lost was published with a stricter rating, and a second restore brought the lost version back, live | A recall needed a version to compare with | A title that a restored origin takes as new is listed so, and that holds any version of an earlier era. A plain recall would also have held what a later origin had published |

Their tests are `TestATakedownReachesABackupThatSharesNoVersion`, `TestOnlyAWordSinceTheRestoreDeletesAHeldFilm`, `TestNoRecallSinceTheRestoreHidesOneThatALateSiteKnows` and `TestAClosedOriginTakesOnlyStricterDates`. The model had allowed the first two, and no longer does.
They cost one more command to delete a title that was withdrawn before a restore or a salvage, and an entry in the list for each era with a recall, and for each title that is new since a restore.
