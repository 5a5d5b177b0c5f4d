# Copies that were still on their way outlived their purge

Found by an independent test of the origin, by a model. ad3c5b3 has it too.

## How it showed

The link into one node was slow. A title was published, and at once withdrawn and purged. 45 s later all three nodes were `HEALED`, and gave all of its chunks by their hashes.

## Cause

A write is acknowledged by a majority, and goes on to the third node. That one swept, and then stored it. Its peers fetched from it what they lacked.

## Fix

A write that began before a purge doesn't outlive it on any node. Each names the last purge that its sender knew of, and a node sweeps again when one ends that is older than its last sweep.

Cancelling such writes at the sender was not tried, since bytes that are already on the link would still arrive.

## Test

`TestAPurgeDeletesCopiesThatWereStillOnTheirWay` in internal/origin.

## Cost

One parameter on each write between nodes. A purge beside a publish may take a second sweep, and that publish then sends its chunks once more.

## A restart forgot such a write

A node that was stopped within the 3 s before it noticed kept the copies until the next purge, since its file `swept` said that the purge was done.

| option | why not, or why |
| --- | --- |
| Take the file off the disk before each late write, and keep it off through any sweep that ends meanwhile | A sync on the path of writes, and one more order to get right |
| **Sweep at every start, and have no file** | The file only ever saved that sweep. It also had special cases for a full disk and for a pack that one start could not read, which go with it |

The sweep runs beside the node's serving. If it finds nothing, it writes nothing to etcd and raises no fence. It costs a listing from memory, and the manifests, which the first heal reads anyway.
It also takes this node's copies of an unfinished publish, so after a restart of a lone node, or of a majority, that sends its chunks again.

Two cases get no such sweep. A bucket has no late writes, since an upload is answered only once the bucket has it, and a listing of the real catalogue is 53,000 requests for each node.
An era that has had no purge has nothing to make good, and its packs may be all that is left of a cluster whose metadata was lost.

`TestAStartDeletesAWriteThatAPurgeOvertook` failed before, and `TestAStartDeletesNothingBeforeTheFirstPurge` holds the second case. Two tests that waited for the file now wait for its effect.
