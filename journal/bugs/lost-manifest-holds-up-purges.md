# A lost manifest holds up all purges

A lead from an independent test of the origin, by a model, shown by the test below. The room stays taken. The purged chunks were also still served by their hashes, which [the rule for embargoes](../embargo.md) has ended.

## How it showed

One title's manifest was lost on every node. A purge of another title then freed nothing, until the first was published again or purged. The status names that title.

## Cause

A sweep deletes what no manifest names, and stops at one that it can't read.

## Fix

Each node has since come to save every version's tracks in `outlines/`, and a track's ID in the catalogue is its hash. A node deleted them when it found the manifest lost.
It now keeps them, so the sweep knows the title's chunks, and views that have begun go on after a restart.

At first the manifest was then checked only once, so an outline that was being loaded just then could keep the title out of the status. Such a load is now dropped, and each heal checks again: `TestAnOutlineThatComesBackHidesNoLostManifest`.

## What is still open

If a node has lost those tracks too, no chunk can be freed safely. Titles share chunks by their hashes, and only the manifest says which are a title's. So for any stored chunk there is a lost manifest that
fits all else that the node knows, and names it. And the title may still need it: a tablet that has the manifest plays on, and a pack may come back.

| way | why not |
| --- | --- |
| Delete only what the purged manifests name | The lost title may be the same film under another name, or a later version of the purged one |
| Sweep once every node is sure that it has no copy | Views in progress lose their chunks, and a manifest that is put back finds none |
| Keep a Bloom filter of each version's chunks in etcd | Safe. But at a byte a chunk it adds about 9 MB to every city's metadata, and more with ladders. It leaves some purged chunks behind, and does nothing for titles that are already stored |

The wait costs only room, and one command ends it.

That command could fail, as the test below did once under load. Each attempt to sweep stopped counting the lost title's chunks before it met the manifest,
so a commit at that moment was told to upload them again. After a failure, a sweep now begins only once every manifest can be read. No test forces that moment.

## Test

`TestALostManifestHoldsUpNeitherPurgesNorItsViews`, and for the rest `TestKnownIssueALostManifestHoldsUpPurges`, in internal/keep/origin.
The first fails if the saved tracks are deleted with the outline.
