# A release beside slow sites

## The problem

Two slow sites of 24 held a real release for over 5 minutes, with 23% of the copies already gone. On 1,000 simulated points, six faulty
sites left early chunks short for 24,127 s, and the rest for 71,009.

The leader let off only the last 5% of a fleet, which is one of 24. Its other limit was three times the expected time, and that was the slowest site's.

## Pace

| change | the town of 24, two slow |
| --- | --- |
| at the start | one title of six after 300 s |
| a link asks a slow site for what it can fetch meanwhile; those far behind don't count in the 5%; slow sites feed nobody | four of six after about 105 s, when we stopped it |
| nobody waits for a feed's gap; a peer that trickles is left | 160 s |
| the link's time goes by the median reported rate | 19 s |

Two causes were not the slow sites at all. A disk that took a link in part had gaps, and its peers waited 10 s for chunks that it would never have.
And the town's sites were registered with a seventy-fifth of their real rate. The leader believes no more than is registered, so it took a link of 0.2 s for one of 17,
and asked each slow site for one chunk. A median can't be moved by one false claim, so it needs no such cap.

Slowness that shows in no rate still cost each link about 15 s: 97 and 113 s in the fault simulator's town, against 22. A site that was overdue is now spared the next links, which made that 34 and 58.
That also spared a sound site which had only been waiting for a slow peer, and the real town fell to 2,854 copies. One that has since filled four chunks is asked again: 3,082.

On 1,000 points we expected the two slow backhauls to be the cause. Once repair no longer waited for them, early chunks were still short for 16,129 s, and the rest for 30,761.
The cause was the two wiped sites. In mid-chain they come back on a newer table with an empty share, so repair took them for sound ones with very large gaps, and waited
for 270 GB. They are now paced like slow ones, and others stand in: 11,294 and 13,381 s, of which 10,926 was the chain itself.

Finishing the repair of early chunks between links was not built. The next link brings new ones that the same sites lack.

## Room

Old titles ran a third of a chain ahead of the new ones, whatever room there was. Now the chain's order is worked out at its start, disk by disk. A batch that frees room
moves only if a quarter of that room is on disks which are short of it. The order is still fixed, since filling ahead follows it.

| the planner's town, seed 1, 3,480 copies | before | now |
| --- | --- | --- |
| copies after the first link | 2,686 | 3,374 |
| chunks that it leaves with none | 140 | 15 |
| fewest copies | 2,617 | 3,065 |

We had guessed that the chunks with no copy were waiting for replacements. They had none to wait for: the town's catalogue is larger than its disks can cover, and the new plan
leaves 345 of them out. Those now go last. A chunk can also lose its last copy when its new holder is let off, and then an old holder keeps it as a single.

What went wrong on the way:
- Freeing room to the very end as needed gave 1,000 points twelve links, the last seven small. Once all that is to come fits in the working room, the rest is freed at once: five links.
- With less room, a rollback's last link went in part, and a repair finished it. Such a chain now has one more link.
- Kept copies then stayed until a repair dropped them. The link that brings the replacement now does.

## An early copy that was locked out

The drill of every kind of event now and then came to rest with early chunks short. We took it for a verdict on a stuck site that had outlived its evidence, and 26 runs in a row passed.
It came once in 18 with another origin node cut, and that run's history showed one early copy missing, on a site with no fault. The repair had treated it as slow, probably because
a few pulls had lowered its measured rate, which takes a minute to drift back.

That alone would have cost 5 minutes, until the leader looked again. But the chunk was one that all the others held, so it counted as at its target, and when they ran out of room
the same site was given nine late chunks. Its disk was then full, like every other, and no later repair could add the copy.

| option | verdict |
| --- | --- |
| Judge slowness by the link's own estimate, not by what pulls got | Not built. That estimate falls only while fills run, so a repair's first round would not know the sites that really are slow |
| Repair again as soon as a site is no longer slow | Not built. The disk is full by then, and in a large fleet some site is always crossing that line |
| Always ask slow sites for such chunks in the end | Not built. No repair would be done before the slowest site |
| **Before a slow site is given late chunks, give it the early ones that only it lacks** | Kept. It was about to be asked anyway |

In the planner's town, with one site down and the wrong one slow, 5 early copies stayed short. Now none does, whichever is slow. Where the others have room for the whole repair,
a site that is misjudged still gets such a chunk only at the next look.

## The 209 requests that a drill gave up

[earlier-drills.md](earlier-drills.md#the-release) has the trials. We suspected slow syncs and lost packets, and neither gave up one request. Starved processors did, and
almost only while a placement was handed out. Of the 170, 150 had been admitted and were waiting their turn when their connection fell silent for 0.85 s. That also explains a
`verdict_p99_ms` of seconds: it counts from the request. The original's cause is inferred from this likeness, and not proved. Nothing was changed: the tablet is right to give up, and a real access point has a processor of its own.
