# A starting node did not say why it could not reach etcd

Found by an independent test of the operator's tools, by a model.

## How it showed

`starting-node-hides-why-etcd-fails`: with a refused connection, a wrong authority or no certificate, a node said only that it waited for etcd and for origin1, and logged nothing. A running node gave the cause, but began with "no majority of origin nodes answers" while all were up.

## Cause

The witness dropped the error of each look at etcd, and the node's reason was a fixed text. The catalogue took every failed call for the lack of a majority.

## Fix

The witness keeps the failure of its last look, and logs the first of a run. A node with no service gives that as its reason. With an outside etcd, every failed call says "etcd does not answer".

The first fix said so only of a call that found no connection. Another independent test then found `etcd-without-quorum-blames-origin-nodes`: two of etcd's three members were down, and the origin's nodes were blamed again.

## Test

`TestANodeSaysWhyItCannotReachEtcd` and `TestASilentEtcdIsNotBlamedOnTheOriginsNodes` in internal/origin.

## Cost

One line in the log for each outage of etcd.
