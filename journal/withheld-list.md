# One list of what is withheld

## The problem

After a backup, one film was purged, one was put under embargo, and an age limit barred a third. After a restore all three played, under a settled status.
Only revocations outlived a restore, since only they were signed, kept by devices and handed back.

The known issues had more of the kind: a held film played on after a purge until its tablet asked about that very title, a site's refusal proved nothing, and a new cluster's
revocations were taken for old ones. "May this tablet have this version?" was answered in 48 files of 10 packages, and purges were remembered in three ways. Each fix had added a way.

## What was chosen

The origin signs one list, `internal/model/withheld` gives every verdict with no I/O, and `internal/api/withhold` keeps the list for all three daemons. [The rules](../docs/security.md#what-is-withheld)
are in the manual. [A later change](withheld-by-title.md) replaced the rows on naming a title and on how long a purge is listed, and the figures. Only this design was built, so the other rows below are reasoning and have no figures.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does an entry name a title? | By a version's first track, which is a hash of its content. Terms are listed for each version that is kept, since a backup may have any as the current one | A hash of the name confirms a guess at a title under embargo. A keyed hash needs a secret that older backups lack |
| Where does the origin keep it? | Nowhere. It reads the list off the catalogue's records, with etcd's revisions as its own | A table of its own would need a migration, and would miss what nodes of aa21c153 write during an upgrade |
| What does a device do while its list is behind? | An entry yields to a grant of the same era that is at least as new, so no start waits for a fetch | Fetching first costs a round trip at each start in a night of 1,500 publishes |
| What ends a hand-back? | The new era's list covers the entry, by a stamp that outlives restores. The origin adopts every later stamp, even of a version that it has lost | Each site sending its whole list is 12 GB. A receipt needs another signed message for tablets |
| May a merge open anything? | No | A withdrawal is often lifted by a new version. The restore has lost that, so lifting it would play the cut that was recalled |
| Does a purge outlast a restore? | For good. A publish skips a number that would give the same tracks | By era, as before: the restore then brings the film back |
| How long is a purge listed? | The last 30,000, and all of 26 hours | By age alone, a small cluster forgets for no gain, and a wrong clock forgets all. For ever is 14 MB a year in a city |
| How does a refusal prove itself? | The list comes in signed pages of 128 entries, and the page goes with the 403 | A signature for each entry triples the list |
| Who counts towards reopening? | Most of the sites that enrolled before the restore, but none that has lost its files since | All sites: one dead cabinet would close the city. Tablets: nobody knows how many there are |

A stamp is an era and a count. For a title the count is its number of changes, so records of aa21c153 have one already. Only a change of the state or the dates renews it.
Otherwise a publisher's nightly run on a restored origin would count as a later word than the embargo that was lost.

The version must be the same on every node and never fall, or a restart would look like a rollback and stop the cluster. So a record that counts is deleted only after a later one that counts.
A title that is published once with no dates does not count, which spares the fleet a message for each.

## Figures

`BenchmarkACitysList`, one run on a busy machine. The list has 8,000 titles with dates and 30,000 purges.

| | alone | with 60,000 tablets that have been enrolled again |
| --- | --- | --- |
| on the wire, and in each file | 1.1 MB | 5.7 MB |
| in memory | 7.8 MB | 22 MB |
| to check and take it whole | 78 ms | 238 ms |
| whether a pass is void | 134 ns | 142 ns |

One change adds under 200 bytes to a file. Twenty sites handed back 1,500 withdrawals and purges at once to one node in 2.5 s. A city's 12,000 were not tried.

**It is not smaller.** The verdicts and their merging are 640 lines, and the keeping 1,000, of which 150 read old files. The whole change deletes 3,300 lines and adds 5,200, without tests.
The growth is what was not there before: the closed origin, merging into the catalogue, stopping after a rollback, confirming purges, and the two forms that an upgrade needs side by side.
The files named `upgrade.go`, with `trust.RevocationList`'s notices, can go in the next release.

## What went wrong

- **Pages of two runs could be mixed.** A page lacks the entries that change again before its run ends. The first page of a long run and the last of a shorter one followed on, and passed for a whole list
  that lacked an entry. A stolen site could have hidden its own revocation so. The model found it in one history of 5,000. A page now names the end of its run.
- **An entry that a retired key had signed hid a sound one**, and both were gone when the next era's list dropped the first. The model found it in 5 of 5,000.
- **The first lost change of an older title was not merged.** [Its stand-in stamp was one ahead](bugs/restore-undoes-the-first-takedown-of-an-older-title.md). No test of new records could show it. Real processes did, on a backup of aa21c153.
- A file that was cut just after its first record read as an empty list. That record now says how much follows.
- Three tests forked a cluster with `--trust-disk`, and lengthened the lost history with changes of a title. Those are in the list, so the nodes now stop, as they should. The tests use tokens for it, and a fourth expects the stop.
- The model's first failures were its own: it let lagging nodes show a half-loaded restore.

## The model test

`TestDevicesFollowTheModel` has three sites and three tablets, and 300 moves in each of 200 histories. It takes a second, and 8,000 histories pass. Its origin is a stand-in that merges by `Entry.Tightened`,
so the catalogue's own merge and the closing are tried on real nodes, in `withheld_test.go`. A device that sleeps through a rotation is excused, which is a known issue.

| planted | histories that fail, of 200 |
| --- | --- |
| a whole list drops what a restore undid | 143 |
| a restart forgets that | 112 |
| the later era wins, whatever the stamps | 186 |
| a merge leaves out a withdrawal | 112, and 0 before a check was added |
| a node that lags replaces a later list | 165, and 0 before a check was added |
| changes may leave a gap | 111 |
| part of a run passes for all of it | 39 |
| two runs may be mixed | 0, so it has a fixed history, which fails |
| a grant of a later era overrules an entry | 168 |
| so does one that is three revisions too old | 185 |
| an end date is ignored | 137 |
| a withdrawal ends a view | 200 |
| any list overrules the key before | 159 |
| the list is not fetched again at a switch of keys | 30 |
| another cluster's list is taken | 200 |

## The upgrade

Three nodes, three sites and four tablets of aa21c153 were replaced one by one, once with leases and once without. Six views ran throughout, and after each step titles were withdrawn and purged, which probes then tried to open.
No view was cut and no closed title opened. The backup of aa21c153 was then restored under the upgraded devices, and the origin opened within 5 s of its start. The first run lost its withdrawals there, as told above, and the second none. That is a small town and a light load.
`TestUpgrade -older` passes from aa21c153 too, and the folders that it wrote are now among that test's.

Until a site is upgraded it confirms no purge, and has no say in reopening. Until a tablet is, it hears of revoked sites only from sites that are not.

## Limits

- A rollback shows only while the cluster's list is behind the one that it is shown. Versions carry no hash of their history, so a fork that has caught up passes, and a device on the other branch misses the entries in between until it next takes the whole list. [Epochs](list-history.md) have closed that.
- A device that has followed a trial restore stops the real origin, whose era is earlier. The two can't be told from an origin and its replacement.
- A backup from before the oldest listed purge brings that film back.
- If a site with an older list is heard first, a withdrawal that was lifted since comes back, and the title must be published again.
- Terms that are handed back for lost versions stay listed for good. There is one for each version that was published between a backup and its restore.
