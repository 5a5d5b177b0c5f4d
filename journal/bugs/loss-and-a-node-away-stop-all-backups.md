# One lost object and a node that was away stopped all backups

Found by an independent test of the operator's tools, by a model.

## How it showed

A chunk was `MISSING`, and one node of three was down. Each backup then exited 1 with no snapshot. A lost manifest or blob did the same.

## Cause

A node says 404 only if every node lacks an object, and otherwise 503. A backup went on only after a 404, or damage.

## Fix

Chunks, manifests and blobs all follow [the rule for an unreadable pack](unreadable-pack-stops-all-backups.md). If one still fails after 20 s, and the origin lists it as lost, the backup saves the rest, drops nothing, names the loss and exits 1.

## Cost

Such a run waits about half a minute. If the absent node has a copy after all, the snapshot lacks it until the next run.

## Test

`TestABackupSavesAllButWhatIsLostWhileANodeIsAway` in internal/keep/origin, which failed while the rule was only for chunks.
