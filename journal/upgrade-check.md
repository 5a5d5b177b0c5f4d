# Does the upgrade from 04da27c work?

**The problem.** Since 04da27c the origin has gained an index, packs in the bucket and embargoes, and tablets speak other frames. Each change was tried beside that release by itself. Nobody had run the whole upgrade, and the newest folders in the tests were ad3c5b3's.

## What each release stored

Each of 33f0191, 286abc0, 1d9dda6, ad3c5b3 and 04da27c was built, and ran three origin nodes, four access points and a tablet, once on disks and once on a SeaweedFS bucket. It published six versions, withdrew one title, purged another, played and made a backup. Its nodes and access points were then killed, and be947ecc started on the folders. All ten runs were repeated with 6d35d4f5.

| read back, byte for byte | in each of the 20 runs |
| --- | --- |
| the access points' offers and copies, before any origin runs | 360 copies |
| the tablet's view, with no link (since 1d9dda6, the first to keep views) | 8 chunks |
| the catalogue, and every object from each node | 465 |
| the same after a new publish and a second kill, and in a bucket also once it was packed | 558 |
| the old backup restored, and again after a further backup into its folder | 341 |

Nothing failed, and the purged title's version number was not given again. `TestUpgrade`, `TestOldBackups` and `TestTheSpoolOfEachReleaseOpensWhole` now also have what 04da27c's own programs wrote. The first takes about 70 s more. No test keeps an old release's bucket.

## Under load

`TestUpgrade -older` passed with 04da27c, but it changes titles only at two moments. So a script that shares no code with the product did the upgrade in the changelog's order, on 12 access points and 4 roaming tablets with 8 players. Tablets were replaced in mid-film, which is harder than the changelog asks.
Throughout, three operators published, republished, changed dates, withdrew, purged, revoked and backed up, and probes asked every node and site. Its checker held each answer to the audit log and the signed placements, by over 80 clauses. It caught all 21 errors that were planted in a record. The cores were shared and very busy.

| run | changes of titles | checks | chunks played | cut views | failed relays: title closed | replaced earlier | after 0.9 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 nodes, disks | 118 | 464,957 | 1,105 | 1 | 91 | 10 | 17 |
| 3 nodes, bucket | 128 | 421,384 | 1,412 | 1 | 790 | 0 | 6 |
| 5 nodes, and 22 faults of access points | 154 | 529,112 | 1,439 | 1 | 168 | 0 | 3 |
| 3 nodes, bucket, another seed | 131 | 493,039 | 1,216 | 0 | 49 | 36 | 19 |
| the same with 6d35d4f5, for be947ecc | 117 | 526,192 | 1,240 | 0 | 105 | 11 | 16 |

No byte was wrong, no look-up was stale, no title was lost, and no view failed to begin. No command failed, but for eleven of the documented refusal of two publishers at once. The checker did not pass any run, though, so each complaint was traced:

- **A closed title.** An earlier access point or tablet shows no [pass](embargo.md), so an upgraded node gives it nothing of a title that is withdrawn or outside its dates. All three cut views were on earlier tablets. The changelog said so already.
- **A version that an earlier node replaced** is closed at once, where one that an upgraded node replaces stays open for a day. This was not known. The earlier record doesn't say whether that version was ever open, and to assume it would give away a cut that was replaced under embargo. So it is now an upgrade step: republish nothing from a film's length before the first node until the last.
- **Relays that end after 0.9 s with no byte** also occur with 04da27c alone, at least 5 of 4,791. That is the time in which a site takes a silent tablet for gone, and the probes send no sign of life. Why those pulls took so long was not traced: 99.7% of the others took under 0.25 s.
- **Purged versions** are no longer offered to a tablet or served, 57 times in all. The checker predates that rule. Five more refusals were of a closed title, to a probe that had reconnected without its pass. One stop was not orderly, since the script sent its signal at the moment of a start.
- **Viewing time seemed lost** in three runs, up to half of a title's. My guess was the new meter's reading of the old one's file. That was wrong: 04da27c alone does the same, and the time was still in the spools. A statement holds 48 entries, and the rest follow five minutes later, while the script waited 13 s. The last two runs waited, and every title's time was right.

## Changed tests

`TestOldBackups` names its made-up segments `.bin` when it writes an archive, since 04da27c refuses them as `.ts`. The spools' test has each release's count of cellular bytes in its table. Neither asserts less.

## What is left

No run had an outside etcd, a real catalogue's size, or a fault of an origin node in mid-upgrade.
