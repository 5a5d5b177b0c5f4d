# In mid-upgrade a plan ran three times, and the audit log was empty

Found by an independent test of upgrades, by a model. It concerned only nodes from before 04da27c, and the fix below was deleted with the support for those.

## How it showed

A new `replan` that took an earlier leader over 30 s was carried out three times, and failed. With over 15,000 entries in the audit log, the earlier nodes showed none once one node was upgraded.

## Cause

An earlier leader doesn't say that it is at work, and ignores `Idempotency-Key`. And the first upgraded node archived at once, while an earlier node's index kept the deleted keys.

## Fix

An earlier node is known by its 404 for `/v1/audit/mark`. A client that gets that waits 10 minutes, as it used to. An upgraded node that passes a request to such a leader says for it that it is at work, for as long, and only while it leads.

The first part is archived only once every other node has been seen to be upgraded. On real processes with 15,360 entries, the earlier nodes' first pages had 0 entries before, and have 250 now.

A client that gets its mark from an upgraded node, and then has to turn to an earlier one, still gave that 30 s. Asking a silent node whether it is alive was left: a client whose answer was lost would then wait 10 minutes too.

## Cost

One more request between nodes for each long command that is passed on. A node that is away when the log first passes 15,000 entries puts its archiving off until it is back.
