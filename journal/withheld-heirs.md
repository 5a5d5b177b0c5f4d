# A film outlives a purge of its details, and the other leaks that were left

[The second check](withheld-check.md#what-the-second-check-left) left five faults, and four fixes that nobody else had read. Each fix here has a test that failed without it.

## A purge of old details

This design deleted films in eight more ways, and [held titles](held-titles.md) have replaced it.

A new synopsis, rating or last resort makes a new version, and a routine purge takes the one before. A backup from before both has only that one. Purges are final, so the restored origin deleted a film that nobody had taken down.

| option | why not |
| --- | --- |
| A purge keeps a version whose film the current one has, as it does a remake | A poster that must go would stay on the disks, and come back at a restore. A purge would no longer end the views that began under a lower rating |
| The same, but the old version is recalled | The title comes back withdrawn after a corrected synopsis, and the poster still stays |
| The purge's entry names its successor | After two such purges the first names a version that is gone |
| **The restored origin makes the lost version again** | Chosen, and the only one that was built |

A track's ID is a hash of its title, number and chunks. So the restored manifest, with the lost number, has the lost version's very IDs, if and only if that had the same film.
A version that shares a track with the one before is an **heir**. Once the earlier is purged, its entry has its number, era, date, rating and tracks: about 25 bytes, and 9 for each track.
The origin renumbers its manifest, checks every track against those, and drops a card that is not among them. All that is handed back then holds for it as for the lost version, with no rule of its own.

**Our first draft never started**, with three nodes and a copy of the list in node 1's folder. The nodes pass that list on, each merges it before it serves, and none's store answers until then. One node alone can't show it, and real processes did.
Such a node now merges the revocations first and the rest once it serves, and lets no view begin in between.

[A later check](last-check.md#what-was-found-and-fixed) found that this crashed a serving node, and missed a publish before the hand-back.

Limits: a `last-resort` before the hand-back takes the lost number, and is purged with its original. A title whose manifest is lost, or whose first track has changed, is deleted as before. The model test has no heirs, since it has no manifests.

## The second reading

| fix | found |
| --- | --- |
| A raised rating recalls earlier versions | **It did not hold across branches.** A recall spared a version by its first track, which has no details and no other track. So version 2 with a rating of 0 passed for another branch's version 2 with 18, and a withdrawn dub for its replacement. A word now names a version by that track and its era |
| The same | With the last manifest lost, nothing was recalled. Now all is |
| A purge keeps a film and its remakes | It counted versions back by their numbers, as the list did. But a publish skips a number whose tracks are purged, and **the versions before the gap left the list**, so a lease began a view of a withdrawn title. A version's record now has the gap |
| A remake lifts nothing | Nothing |
| A change does not stand for the whole list after a retirement | Nothing, also across a restart, by reading |

## The horizon

It ended the view of a version that a restore had lost, since it names only what is left.

| option | why not |
| --- | --- |
| Count the lost versions among those that are left | [It revived a purged one](withheld-by-title.md#what-the-model-found), and a title that was published once is in no list |
| A horizon speaks only of its own era's grants, and other purges stay listed | A restored origin can't know which titles it has lost, so any purge may be of one. All would stay for good: 14 MB a year |
| **A tablet that has heard every purge needs no horizon** | Chosen |

A horizon has the revision of the last purge that it stands for. A tablet with a view from before a restore saves the list by which it last judged its views. Sites need nothing, since such a pass has ended by then.
A tablet that was off for all of those purges still ends the view. One of them may have been of its title, and no bounded list can say.

## Back from a trial

A tablet goes over to whichever cluster opens a title for it, and another cluster's revocation counted for nothing. It now remembers the first that it has left with its credential, and goes back if it is shown that one's revocation of itself, or if that origin answers over cellular.
Any cluster's revocation would not do: an entry ends all of a name's credentials but one, so a cluster that has been replaced would ban a tablet that was enrolled anew.

Going back at a site's word would also cover a sound tablet with no cellular. But a stolen site could then send each tablet of a cluster that was founded anew back to the dead one, with an empty list. So that tablet plays what it holds until it opens a title.

**Two rotations that a restore lost.** The keys' files carry the revocations, but had dropped those that devices' lists had. They now keep all, so the restored origin has the row, and its refusal to renew has the proof. 60,000 take 4.6 MB there, and the restored list has them for two more rotations.
On real processes, revoked tablets with cellular and without got no held chunk after either.

## The last release's tablet

Two scripts ran a tablet of each release side by side.

| steps, beside a view of version 2 | this release | aa21c153 |
| --- | --- | --- |
| A restore loses it, and the title is published twice and purged | ends | ends |
| A restore brings back another branch, whose own version 2 was purged | goes on | ends |

The first is the rule: a purge also takes a title's lost versions. The second is the fault, and the cause is as we guessed. That release ends every view up to the number that a look-up calls purged. An origin that named a lower one would let purged views go on.

## A site that is behind

The origin's yes to a request with no pass now names its list in a header, and so overrules what is older, as a look-up does. A yes of aa21c153 has none, and is judged as before. Fetching the list before a refusal would have cost each one a round trip.
