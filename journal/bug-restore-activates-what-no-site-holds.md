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

The [small cities](last-copies.md) showed two. A site was not asked for a chunk in one of its own gaps. And a backup from mid-release did not seek the chunks that its later steps would want.

## Cost

A restore over later placements takes up to two more numbers, and about 15 s longer. The state has one more optional field.

## What is left

The search asks a site for at most 50,000 chunks, and the fleet for 8 million, the most valuable first. Going through the rest in turn was worked out, and not built: at 12,000 sites a turn has 666 chunks and takes 15 s, so the 1.5 million of a night's withdrawn titles would hold the restore up for nine hours.
By reading, a release in steps leaves last copies on the same sites, so it takes a plan that ranked anew. Such a chunk plays from the origin until repair has brought it back.

## Tests

`TestARestoreOverFullDisksActivatesOnlyWhatTheyHold` and `TestNoPlanBuildsOnTheBackupsPlacement` in internal/sim/faultsim. Both failed before.
