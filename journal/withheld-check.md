# An independent check of what is withheld

A tester who wrote none of [the list](withheld-list.md) tried to play barred films, on real processes under faults, and checked the record against each promise.

## The promises

| promise | tried by |
| --- | --- |
| No view begins of a title that is withdrawn, purged, outside its dates or over the age limit, nor on a revoked tablet, once that is acknowledged | Every opening in the record |
| A restore, salvage or rollback undoes none of those | The same openings, counted apart where the backup lacked the change |
| A purge or a revocation ends a view, held chunks too: at the next site, or within a minute over cellular. It stays ended | Every request for a chunk |
| Nothing else ends one, and it outlives the origin | The same, counted apart for closed titles and for outages |
| An open film begins, and a sound tablet is not called revoked | Every opening away from faults. Near them, it must not be a 404 |
| A pass works only for its holder | A spool copied to another tablet |
| A full disk, a damaged list, a rotation or another cluster lifts nothing | One script for each |

## The runs

Eleven runs of 7 to 12 minutes, side by side over 31 minutes. Each had five sites, three roaming tablets, one of them with no cellular, and eight titles that operators kept closing and opening.
Nodes, sites and tablets were killed, paused, cut off and put back on older disks. Nodes and sites were wiped, and devices' lists damaged. A restore took any of the last three backups.

| voters | with | faults | restores, salvages, whole rollbacks | checks | failed |
| --- | --- | --- | --- | --- | --- |
| 3 | | 85 | 6, 2, 0 | 77,346 | 8 |
| 5 | leases | 88 | 4, 2, 2 | 76,822 | 34 |
| 3 | a bucket, leases | 68 | 8, 0, 0 | 66,067 | 56 |
| 3 | an outside etcd, 9 steps of rotations | 89 | 4, 0, 0 | 83,732 | 0 |
| 3 | wrong clocks, leases, 8 steps | 91 | 7, 0, 0 | 83,754 | 125 |
| 5 | an outside etcd, a bucket | 72 | 8, 0, 0 | 68,749 | 0 |
| 5 | wrong clocks | 68 | 8, 3, 0 | 72,714 | 38 |
| 3 | leases, 8 steps, three of the fixes | 101 | 5, 2, 0 | 105,494 | 32 |
| 3 | all the fixes | 67 | 8, 1, 0 | 60,976 | 0 |
| 5 | the same, an outside etcd, leases | 67 | 7, 0, 0 | 66,411 | 0 |
| 3 | the same, a bucket, 7 steps | 65 | 3, 0, 0 | 64,813 | 0 |

In the last three, operators waited until a restored origin had opened. So their zeros say nothing of commands before that, and they met no restore to another branch by chance: that fault is still there.
Wrong clocks came from a build whose `time.Now` takes an offset: two hours on one voter, and up to 4.6 days on devices.

The 293 failed checks are eleven events:

| checks | events | cause |
| --- | --- | --- |
| 59 | 2 | A withdrawn film and a purged one played, after two restores to different branches |
| 111 | 4 | A publish just after a restore changed nothing in the backup's catalogue, and the hand-back then closed the title |
| 18 | 3 | A `purge` just after a restore kept the version whose withdrawal had yet to come back, and said so |
| 104 | 1 | The checker's mistake: it dated a view by a lease after a restore that came later. That version was lost, and rightly purged |
| 1 | 1 | A tablet with no cellular had been enrolled again as an outage began, and no site had heard of that |

No other barred film began in 37,621 tries, 6,931 of them after a restore that lacked the change. All 24,135 checked requests for a chunk during an outage were served.

Two more runs, with no restores under load, had clients ask nodes and sites directly, with passes and without. With three voters and leases, none of 223,607 checks failed.
With five voters, an outside etcd and a bucket, 5 of 96,880 did: four slow or failed publishes, and one look-up. All were within the 90 s in which nodes logged trouble with the bucket, which shared their cores. Why it was slow is not known.

Fourteen short scripts tried one corner each. They found most of what follows.

## What was found, and fixed

Each has a test that failed first.

- **A revoked tablet with no cellular played on after a rotation.** Only the refusal to renew its certificate has the proof, and the site turned that into a bare 503, as if its own credential had been refused. A refusal with a proof now passes.
- **A purged view played again once the tablet had gone over to another cluster**, since it forgot the list and kept the view and its chunks. The same would follow when the list drops an old purge. The spool's file `ended` now has the grants of purged views, for as long as those are kept.
  Deleting the chunks was not chosen, since a live version may share them. Deleting the view would lose the cause that its player is told.
- **A tablet that had been enrolled again was refused by a cut-off site**, though it carried the later entry. It handed on its list only after a welcome. It now answers such a refusal with its entry.
- **A premiere that a restore had lost played under embargo when it was published again**, though the origin had been handed its dates. A publish now takes them over.
- **A purged film's next chunk could play just after one was refused.** A seek cancelled the wait for the list, and the refusal still reached the player. An existing test failed 5 times in 40 on a busy machine, and now none in 100.

## What was closed later

Three tests in `withheld_restores_test.go` failed first, on real nodes. The seeded model has no titles and its merge is a stand-in, so it can't show these, and it was not extended.

- **Two restores, to different branches.** The first loses version 2, the operator withdraws or purges the title, and the second takes a backup that has version 2. The list already said enough, and the merge ignored it.
  In one line of history, an entry for an earlier version comes with one as late for the current version. One that comes alone, from a later era than the current version's, is of an origin that had lost that version, so it closes the title.
  A title's purge mark that the catalogue has not seen does the same, unless the version is the one that was kept. It withdraws and does not delete, since the purge may have been a routine one of replaced versions.
  A version's record now has its era, so that one which is published after the second restore stands.
- **A purged title's dates** go with the purge's own entry, at 12 bytes or less, and only if there are any. Keeping the terms beside it would have doubled the 30,000 entries.
- **One new date before the hand-back** renewed the stamp of both. A closed origin now refuses a publish that changes a title's state or dates, unless it gives both dates.
  Refusing only what loosens would not do: a new end date looks like a tightening, and it dropped the embargo. Refusing every change would stop an operator who repeats takedowns before `reopen`.
- **A tablet with cellular that stood at a cut-off site** played a purged film for all 100 s that it was watched, since each answer of the site put off the question to the origin. Now only the origin's word does, or a welcome that does not say `CutOff`.
  So a tablet that stands at any site asks once a minute while it plays, as one out of range does. Asking whatever the sites say would cost 1,000 requests a second for 60,000 viewers.

## What is left

Five more were closed by [listing titles](withheld-by-title.md).

- **Two openings took 8.8 s**, in another tester's record. Both were of one title at one tablet, 1.7 s into an outage that cut cellular too, so they began by a lease. Both got their redirect 0.6 s after the outage ended.
  A manifest of which some bytes have come is waited for longer, as documented, and the tablet left its site 0.5 s into the wait. That fits, but the record does not show those bytes. It has a row too.
- A restore in mid-upgrade brought back a purged film that only a site of the last release had heard of. What that release saved is not signed, so the upgraded site has nothing to hand back. Repeat the takedowns then.
- On a disk that another program kept wholly full, a purge held across a restart. But the tablet gave up its chunks for the list, and another view got none in 40 s.

Thumbnails, subtitles and ranges are refused after a purge. Playlists and an fMP4 header still come, which show no picture.

## What the record can't show

A kill loses no unsynced write. Clocks were wrong from a process's start, and never jumped. Five sites and three tablets are no city, and a majority of the sites was always sound.
Neither the bucket nor the outside etcd was harmed, and neither was salvaged. Chunks were made-up bytes, fetched by a script and not by a player. The four cores were shared by up to six runs, so times mean little.

## A second check

Another tester, who wrote none of [the titles' entries](withheld-by-title.md) or [the last resort](last-resort-for-every-title.md), tried again. Each run had five sites, four roaming tablets and six titles, and took 8 to 11 minutes.
One tablet had no cellular, and one was revoked and enrolled again. Nodes, sites and tablets were killed and paused. Each restore took any of the last four backups, with one site off, and half the time three.
"Early" operators withdrew titles before the hand-back. A check is an opening, or a request for a chunk of a view that has begun.

| voters | with | faults | restores | checks | failed |
| --- | --- | --- | --- | --- | --- |
| 3 | `last-resort` | 40 | 9 | 10,829 | 0 |
| 5 | an outside etcd, leases | 43 | 9 | 11,552 | 0 |
| 3 | a bucket, early, a site and a tablet of aa21c153 | 45 | 9 | 10,703 | 41 |
| 5 | an outside etcd, a bucket, leases, `last-resort`, the first two fixes | 51 | 12 | 15,302 | 41 |
| 3 | leases, early, `last-resort`, the same | 53 | 12 | 14,423 | 8 |
| 3 | the same fixes; a node, a site and a tablet of aa21c153 | 50 | 11 | 15,475 | 163 |
| 5 | early, `last-resort`, the fix for ratings too | 57 | 13 | 14,885 | 0 |
| 3 | the same, an outside etcd, leases | 56 | 12 | 15,767 | 0 |
| 3 | all the fixes, a bucket, leases, early, `last-resort` | 53 | 12 | 14,324 | 0 |
| 5 | all the fixes, an outside etcd, `last-resort` | 61 | 14 | 15,807 | 0 |

| checks | cause |
| --- | --- |
| 163 | A breach: the tablet of aa21c153 played barred films, while a node of that release was in the restored origin. The other tablets refused them by their own lists |
| 14 | A breach: that release's tablet ended a view as purged, just after a restored origin had purged another version of the same number. That cause fits, but is not proven |
| 76 | The record's mistake: it ended while a purge awaited its confirmations, and so lacked it. The audit logs have those purges |

The checker was corrected twice, and the table is by the last one. It had taken a 410 after 64 later views for a breach, and missed that a purge ends a view with a 503. It had also forgotten that a purge after a restore keeps the restored version, which had failed 37 checks.
Of 29,184 tries at a barred film, 10,973 of them after a restore that lacked the change, none began on a tablet of this release. The runs found none of the faults below, since they rarely meet the order of steps. Reading the code found the first three, and a short script showed each on real processes.

### What it found, and what was fixed

- **`last-resort` reopened withdrawn and purged films**, if it ran on a restored origin before the hand-back, or before a late site's. Its version passed for an operator's publish, which stands.
  The commit now names the manifest that it remakes, and the version is marked as a **remake**. Every word on the title goes by the version that an operator published. Refusing the command on a closed origin would not cover late sites.
- **`last-resort --all`, a routine purge and a restore deleted the catalogue.** The backup had only the purged versions, and purges are final. A purge now keeps a film and its remakes, or none of them. That costs no chunk, and ends no view.
  Our first fix let the purge take the earlier version, and told from eras and recalls whether a lost purge had spared the remake. It was longer, and a second purge before the hand-back hid the first.
- **A restore undid a higher age rating**, so a film for adults played under a limit of 12. A publish that raises or removes a rating now recalls the earlier versions, so a restored one comes back withdrawn. Listing ratings would keep it open for adults, but needs a new kind of entry, and a new manifest at the merge.
- **A device kept what a retired key had signed**, if a change reached it after the retirement before the whole list did. It then overruled the origin's age limit. The model found this in one history of 1,500, once it had remakes and so drew other moves.

With all the fixes, 3,000 histories of the model pass.

### What the second check left

All but the first were [taken up later](withheld-heirs.md).

- **A node of aa21c153 in a restored origin** opens at once, and has no route for the hand-back, which sites went on asking it for. A restore begins on empty folders, so the manual says to start only upgraded nodes.
- **A tablet that returns from a trial restore** goes by the trial's list until the real origin opens a title for it. So it plays held chunks of a view that began there. A revoked one never gets that far, and the real origin's proof is another cluster's. No new view began, with or without leases.
- **After two rotations** a revoked tablet's view ended, with cellular and without. After a restore from before both, the origin no longer has the revocation, and only refuses to renew the tablet.
- **A site that had missed the lifting of an embargo** refused three requests with no pass, up to 0.7 s after its backhaul returned, in a run of another load script with 70 faults. Its list overrules a yes, which does not say how late it is.
- A change of details, or `publish --last-resort`, is a publish. If a purge takes the earlier version, a restore from before both loses the title until it is published again.

The horizon was only read, and run in the model: on real processes it takes 11,000 purges and 26 hours. No disk was wiped or rolled back but by a restore, no link was cut, and neither the bucket nor etcd was harmed.
