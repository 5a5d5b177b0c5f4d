# A restore dropped the last copies of a lost chunk

Found by an independent test of backup and restore on real processes, by a model.

## How it showed

A title was published in a hold, backed up, and then released to four sites. One of its chunks was damaged in the backup. The restored origin listed it as `MISSING` for about 50 s,
while all four sites were up and had it. It then activated the restored placement, and they deleted it.

## Cause

The origin asked only the sites that its active placement gave the chunk, which was the backup's. The restore's [search](restore-activates-what-no-site-holds.md) keeps only chunks of the restored plan.

## First fix: ask before the switch

A disk that serves an unknown placement may hold anything, so it was asked for each lost chunk, 32 sites at a time. The switch waited for a whole round that began after the placement was otherwise ready,
in which each chunk was stored or denied by every site. Repair and commands wait for the switch, so that wait ended after 5 minutes.

That left two losses, both shown on real processes: sites that could not be asked in the 5 minutes, and sites that were down until the switch.

## Fix

A site deletes no chunk that the origin lacks. `Holder.collect` is the one place that deletes placed copies, and enforces that.

- After each heal a node lists the chunks that it lacks, and the tracks that it has failed to check. If it lacks any, or has yet to end a heal, it asks the other nodes for their lists, and takes what is in all.
  So a node that is still copying does not make sites keep a whole catalogue.
- An order carries that list when the site's report has another digest. The site saves it with its shares, so it holds after a restart, and for copies that were pending or filled ahead.
- If no node has a list yet, the first order after a restore says so, and the site deletes nothing until it has one. After a mere restart its last list stands.
- A report names up to 128 lost chunks that the site has, and the leader fetches those. Nobody else is asked, and the switch does not wait.
- A chunk leaves the list when the origin has it or its title is purged, and is then deleted. That works on a disk too full to save the order.

Sites of c202f09c ignore the list, so the first fix stays for them. One that was down for the switch now gets no order until nothing is lost, or for 5 minutes, and is asked meanwhile.

## Options

| option | why not |
| --- | --- |
| Wait for the switch with no bound | A site that the origin can't reach would stop repair for good |
| Add lost chunks to the search | A placement can't name a track that its table lacks, as it does for a title that was held back |
| The leader's list, in the state | The leader may be a node that copies for hours before it knows, and etcd's values are small |
| Keep the list only in memory | A site collects as soon as it starts |
| Call all losses unknown while one manifest can't be read | A pack that stays in doubt would stop all collecting for good. Only its tracks are listed |

## Trials

Six sites with nearly full disks, on real processes. "Before" has the first fix.

| case | before | after |
| --- | --- | --- |
| Every site with the chunk is down until the switch | lost | fetched 10 s after they return, with one origin node or three |
| The same, and they run c202f09c | not run | fetched after 4 s |
| 90 lost chunks, and the origin can't reach any site until well after the switch | the switch after 341 s, and all 90 lost | the switch after 42 s. The sites were killed and restarted, and all 90 were fetched 18 s after they could be reached |
| The same, and they are never reached | not run | Placements went on, but a new title lacked copies for want of room. The fleet settled 52 s after the damaged title was purged |

## Cost

- Orders, reports and the saved state have new optional fields, and nodes one more request. c202f09c ignores them. With nothing lost, a report is 3 bytes longer.
- The list takes up to a bit for each chunk of a track that has lost any. Every site is sent it, and saves its state again, whenever it changes: once for each round of mending.
- The planner does not know of kept chunks. Until they are fetched they take room from filling, and a step that does not fit is cut down as for any full disk.
  If a site is also denied a lost chunk, the status may blame the origin for all that it lacks.
- A site of c202f09c that missed a restore's switch stays out of the placement for up to 5 minutes longer, while anything is lost.

This has not been run on a large city.

## What came after

[The inventory](../inventory.md) has replaced the list in a site's saved state, and goes by hash. It closed what this fix had left:

- The waits for c202f09c's sites are gone, and such sites are refused. They lost their copies if they could not be asked in the 5 minutes. Holding their orders back with no bound would have frozen them for good over one chunk that is nowhere.
- A title whose tracks no node could read was not listed, since the origin could verify none of its chunks. But mending the manifest may show that they are lost too, so it is now kept whole (`TestSitesAreToldToKeepATrackThatNoNodeCanRead`).
- If the origin went back to c202f09c, a site's list stood for good, and on real processes a new title got 18 of its 100 chunks placed. No site saves a list now.

## Tests

`TestAChunkThatTheOriginLacksIsKeptUntilItHasIt` and the tests beside it in internal/offer/holder have the invariant. In internal/rollout, `TestAnOrderBringsTheListOfLossesOnce` and `TestARestoreDoesNotWaitForDisksThatKeepLostChunks` have the orders and reports.
`TestARestoreMendsLostChunksFromALaterPlacement` in internal/rollout/fleet has the whole path.
