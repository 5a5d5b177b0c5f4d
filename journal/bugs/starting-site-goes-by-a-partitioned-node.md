# A site that started went by a partitioned node's word

Found by reading [an earlier fix](restarted-site-gives-a-purged-film.md), and then shown on the real programs.

## How it showed

A site was stopped, and its own origin node was cut off from the other two. A title was withdrawn and purged, and the site was started. It reached all three nodes,
and gave a chunk to an old pass 424 times out of 424, in the 8 s that it was watched.

## Cause

A node takes streams for 8 s after it has lost the leader. Its first frame ended the wait for the first news, so no other node was asked.

## Fix

A site that starts asks every node at once, and takes no pass until most have answered. One of those was among the nodes that took the purge. It gives up the
nodes that refuse its connection, and all after 4.5 s, as before. A title that is only withdrawn did not leak: a pass still opens that, and without one the node asks its majority after 1 s.

| option | why not |
| --- | --- |
| A node confirms its word with the majority, and says so | A round of etcd for each stream that opens, and a new field. It was not built |
| Wait for all nodes | One paused node would hold every start up for 4.5 s |
| Count only answers that have the terms | This was the first version. A node of c202f09c gives those only in a stream, so each start would wait 4.5 s during an upgrade |

A site that can reach only the partitioned node is cut off together with it. It has seen just what it would if the other two were down, and must then serve begun views.

## Cost

Each start makes one connection and one small request to each node, as those behind a round trip of over 50 ms did already. While most nodes are silent, the first pass waits 4.5 s.

## Test

`TestASiteThatStartsDoesNotGoByItsOwnNodeAlone` in internal/offer/ap, which failed before, and the two after it.
