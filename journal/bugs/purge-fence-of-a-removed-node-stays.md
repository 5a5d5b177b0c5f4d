# The fence of a node that had left the cluster stayed for good

Found by an independent test of the operator's tools, by a model.

## How it showed

Three nodes with `--s3` and `--etcd` were killed in mid-purge, and the origin came back as one node, with or without a salvage. Publishing the purged title again failed each time: "waiting for [origin2 origin3] to finish a purge".

## Cause

A publish heeds every fence in the catalogue, but a node looked for stuck ones only under the names in its `--peers`.

## Fix

A node goes through the fences themselves, and takes a node that is not in the cluster for failed. It ends the step as for any failed node, so the keys are retired first.

## Test

`TestTheFenceOfANodeThatHasLeftTheClusterIsLifted` in internal/origin.

## Cost

None was seen. As before, only its own node can lift a fence that an earlier release raised, since that release would not notice being relieved. A restore drops it too.
