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

They are still being counted.

## What was found, and fixed

Each has a test that failed first.

- **A revoked tablet with no cellular played on after a rotation.** Only the refusal to renew its certificate has the proof, and the site turned that into a bare 503, as if its own credential had been refused. A refusal with a proof now passes.
- **A purged view played again once the tablet had gone over to another cluster**, since it forgot the list and kept the view and its chunks. The same would follow when the list drops an old purge. The spool's file `ended` now has the grants of purged views, for as long as those are kept.
  Deleting the chunks was not chosen, since a live version may share them. Deleting the view would lose the cause that its player is told.
- **A tablet that had been enrolled again was refused by a cut-off site**, though it carried the later entry. It handed on its list only after a welcome. It now answers such a refusal with its entry.
- **A premiere that a restore had lost played under embargo when it was published again**, though the origin had been handed its dates. A publish now takes them over.
- **A purged film's next chunk could play just after one was refused.** A seek cancelled the wait for the list, and the refusal still reached the player. An existing test failed 5 times in 40 on a busy machine, and now none in 100.

## What is left

The first six are in [the known issues](../docs/known-issues.md).

- **Two restores, to different branches.** The first loses version 2, the operator withdraws the title, and the second takes a backup that has version 2. No entry names that. A random run found it, in 28 openings.
  An entry for the whole title would close it. But a hash of the name confirms a guess at a title under embargo, and needs a new kind of entry on every device.
- **A purged title's dates.** The list drops a version's terms with its purge. Keeping them would double the 30,000 entries. A title that was lost gets no dates either if it is published under another number, or before the hand-back.
- **Commands before the hand-back** go by the backup. One new date renews the stamp of both, so a lost embargo yields to it. A stamp for each date would change the stored title and the entry.
  Refusing such commands would stop an operator who repeats takedowns before `reopen`.
- **A title that a restore has lost can't be purged**, since it can't be told from a mistyped name. Its marks come with the purge of any version under that name.
- **A trial restore.** Only the origin's key can sign a later era, so a stolen device can't stop a cluster. But one tablet that has followed a practice restore can, and it would pass that era to the sites too. So an origin that ignored it would be refused by them. A restore that is marked as a trial, and founds another cluster, would close it. That was not built.
- **The list is bounded.** A tablet that was off for 30,000 purges, or was revoked and then off for two whole rotations, plays what its views hold. It gets nothing more.
- **Two openings took 8.8 s**, in another tester's record. Both were of one title at one tablet, 1.7 s into an outage that cut cellular too, so they began by a lease. Both got their redirect 0.6 s after the outage ended.
  A manifest of which some bytes have come is waited for longer, as documented, and the tablet left its site 0.5 s into the wait. That fits, but the record does not show those bytes. It has a row too.
- A tablet with cellular that stands at a cut-off site played a purged film for all 100 s that it was watched. It takes the site's word, as documented.
- On a disk that another program kept wholly full, a purge held across a restart. But the tablet gave up its chunks for the list, and another view got none in 40 s.

Thumbnails, subtitles and ranges are refused after a purge. Playlists and an fMP4 header still come, which show no picture.

## What the record can't show

A kill loses no unsynced write. Clocks were wrong from a process's start, and never jumped. Five sites and three tablets are no city, and a majority of the sites was always sound.
Neither the bucket nor the outside etcd was harmed, and neither was salvaged. No restore was made in mid-upgrade. Chunks were made-up bytes, fetched by a script and not by a player. The four cores were shared by up to six runs, so times mean little.
