# A late node after a salvage left the cluster without a flow model

Found by an independent test of the stores, by a model.

## How it showed

An older etcd was salvaged, whose flow model had been deleted since. Two nodes started, and the third 8 s after they had a leader. The nodes went on logging `flow model not loaded`.

## Cause

The leader looked once a term for a model or an atlas that was surely lost. No blob is while a node is away, and the leader took that doubt for a good copy.

## Fix

The look ends only when both can be read, or have been made anew. Making them again does no harm, so it no longer asks why a read failed.

## Test

`TestTheFlowModelAndAtlasAreMadeAnewWhileANodeThatMayHaveThemIsAway` in internal/fleet.

## Cost

A read that fails only for the moment, as a term begins, costs one needless save of the traffic and its model.
