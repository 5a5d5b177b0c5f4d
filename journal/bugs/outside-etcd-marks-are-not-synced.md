# A power cut could hide that an outside etcd had gone back

Found by a model that read the code, and shown by the test below.

## How it showed

A write returned while no node's disk had its mark. After a power cut of most nodes, a snapshot of etcd from the second before would pass for whole.

## Cause

Marks were written before an answer, but synced only once a second.

## Fix

A mark is synced as soon as it is written, and a write returns only once a majority has synced its revision. A report waits 250 ms for that, and otherwise says how far the sync has got. To have each report wait would be simpler, but a disk that takes a second to sync would then stop look-ups too.

An independent tester then showed that a write which timed out was repeated, found its receipt, and was acknowledged with no sync. So each command's answer now waits for it too. A sync that failed had counted as well.

## Cost

Each write to an outside etcd waits for a sync on most nodes, as with the embedded one, and fails if those take over 2 s. An idle node syncs a few times a second, and not once. A node whose disk refuses the mark still counts, by its memory. In three runs in turn with 15b209ea on an overloaded machine, a command took 6.8, 16.8 and 8.6 ms against 4.2, 12.2 and 19.7.

## Test

`TestAWriteReturnsOnlyOnceItsMarkOutlastsAPowerCut` in internal/keep/origin/outside.
