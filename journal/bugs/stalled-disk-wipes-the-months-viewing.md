# A disk that stalled wiped out a month's viewing time

Found by an independent test of the fixes to the origin's disks, by a model.

## How it showed

- `stalled-disk-wipes-the-months-viewing`: a lone origin's disk answered nothing for 14 s, and came back whole. The month's totals were then "lost" for good.
- `unreadable-pack-at-one-start-wipes-the-months-viewing`: one start with packs that could not be opened did the same.
- `etcd-nodes-on-empty-folders-wipe-viewing`: so did one start of all nodes on empty folders, with an outside etcd. Another test found this, in a build from before the fix.

No release has this. Two fixes made it together.

## Cause

One fix took every failure of a disk for damage, so that healing begins. The other had the leader write off a blob that is damaged or absent everywhere, so that one loss doesn't stop the fleet.

## Fix

Before the leader is told that a blob is lost, every node confirms that it has looked and surely has no good copy. A hung read, a refused one, or a pack that a start had to skip is no such answer.
And a month's totals are never forgotten, since a volume may be missing at one start too. They are set aside under their digest, and are added in whenever they can be read.

## Test

`TestViewingTimeOutlastsADiskThatIsAwayForOneStart` in internal/fleet.

## Cost

A new route between nodes. While a node is of an earlier release, or a bad sector hides a blob's only copy, the leader waits where it would have gone on without. Totals that are really lost keep a node unhealed and fail backups until a restore or a salvage.
