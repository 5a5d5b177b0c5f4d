# A restore activated what no site held

Found by an independent test of rollouts on real processes, by a model.

## How it showed

A backup from before a release was restored to five full sites. Its placement was activated with 29 of its 45 MB at no site. Another restore, in mid-release, took the last copies of 1,393 chunks.

## Cause

The leader took the backup's placement for the one on the disks. So when it cut the restored one down, it asked them to keep last copies that they had long deleted. None could, and the second superseding left all of them unconfirmed.

Mending that is not enough. The disks hold a later placement, of which the origin knows nothing. What they have of it at other sites than the backup says is deleted at the switch, last copies too.

## Fix

- A site that serves an unknown placement is asked to keep nothing on the leader's word, and does not count as stalled for lack of room.
- Before the activation, one more pending placement asks each such site for every chunk that would have no copy, and is cut down to what they verify. Repair brings the rest.
- No command or plan builds on the backup's placement: `replan` and `rollback` wait until the restored one is active.

The search uses the orders and reports that there are, so access points of an earlier release take part. Having each send a list of its disk would have been a new message, of about 66,000 chunks from each of 12,000 sites.

## Wrong turns

The [small cities](../last-copies.md) showed two. A site was not asked for a chunk in one of its own gaps. And a backup from mid-release did not seek the chunks that its later steps would want.

## Cost

A restore over later placements takes up to two more numbers, and about 15 s longer. The state has one more optional field.

## Seeking all of them

At first the search had only its placement, which can ask a site for at most 50,000 chunks, and the fleet for 8 million. That is 666 at 12,000 sites, so the less valuable still lost their last copies.

| option | reckoned for the 1.5 million chunks of a night's withdrawn titles |
| --- | --- |
| More such placements, in turn | Nine hours, with no repair meanwhile |
| Each site lists its disk | Gigabytes at the leader |
| The order that asks what a site has verified also has a bit for each chunk that is sought. Chosen | About 200 kB to each site, and a byte or two back for each chunk that it has. No further round |

One finder keeps each chunk, and verifies it in the next round as usual. An answer breaks off at 256 KiB, and the search is then made again for the rest.
Sites and nodes of the last release ignore the new fields, and so find only what the placement names. This has not been run at 12,000 sites.

## Tests

`TestARestoreOverFullDisksActivatesOnlyWhatTheyHold` and `TestNoPlanBuildsOnTheBackupsPlacement` in internal/sim/faultsim. Both failed before.
`TestARestoreKeepsEveryLastCopy` in internal/rollout keeps 322,144 chunks, and 50,000 without the bits.
