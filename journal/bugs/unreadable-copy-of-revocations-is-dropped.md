# A copied list of revocations that could not be read was replaced

Found by an independent test of the operator's tools, by a model.

## How it showed

After a restore, root copied `revocations` into each new folder, as the manual advises. The nodes ran as another user. Each logged a warning, served, and wrote its own list over the copy. A revoked operator then withdrew a title.

## Cause

Every failure to read the list was taken for "no list". That is right only for a node's own, which the catalogue has too.

## Fix

A node does not serve, or replace the file, while that may have more than the catalogue: if it may not read it, or if it can't use it before it has served in a restored era. It goes on voting, names the file and the remedy in `/readyz`, and tries again.

Waiting at every failure would be simpler, but one bad sector in a node's own list would then stop a lone origin until an operator came.

## Cost

A salvaged folder whose list is damaged waits for the operator. A copy that is put in after the node has served in that era, and is damaged too, still passes for the node's own.

## Test

`TestACopiedListThatCannotBeUsedIsNotGivenUp` in internal/keep/origin, which failed before. It runs as any user, so the file's owner is covered only by the finder's script.
