# A republish keeps its copies

## The problem
A track's ID hashes its version, and both a chunk's lane and its place in a store go by that ID. So a title with one subtitle word
changed was a new title to the planner and to every disk. All its copies were fetched again, by other access points.

## Options
**Leave the version out of an unchanged track's ID.** It is the least code, and the copies serve the new version at once. But it saves only
whole tracks: one mended scene, or captions inside the video, still lose everything. Tablets derive IDs from the manifest, so released ones would ask
for tracks that don't exist. An ID would also belong to several versions, which weakens both purging and the check that no view mixes versions. Not built.

**Name chunks by hash everywhere.** Offers, guides and shares are bit sets and cut-offs because a chunk is a track and an index. Not built.

**New IDs, in the old lanes (chosen).** Three small parts, none of which knows the others:
- The leader compares the hashes of a track that has left with its title's new tracks. It keeps no record of this, so any leader finds the same heirs.
- The planner renames the active placement before it plans, with the changed chunks as gaps. The heir keeps the old track's seed for dealing chunks
  into lanes, which is the one addition to the table's format. Deadlines, chains and rollbacks then see the copies as in place.
- A fill looks for a copy with the same index and hash, verifies it, and gives its blocks a second entry in the store's index.

Every ID still names one version, and every entry has its own hash, so promise 1 rests on nothing new.
Copying the bytes would have spared the store its counts of shared blocks. But disks are 98% full, so a new subtitle language for the
whole catalogue would have needed a chain of some fifty links that fetch nothing.

## Results
One chunk of every title changed, twice in a row. Before, each republish fetched every copy.

| where | fetched |
| --- | --- |
| a real origin and 12 access points, 6 titles of 40 chunks (`TestARepublishFetchesOnlyTheChunksThatChanged`) | 6 of 856 copies, and then 7 of 857 |
| the planner, 100 access points and titles of 400 chunks | 0.8% of the placed bytes, and then 0.5% |

## Limits
Chunks are matched at the same index. An insertion shifts all later ones into other lanes and bands, and each later plan would shift them back
if the heir's spans were bent to follow. A view of the new version also has no placed copies until the next placement, about a minute later.
