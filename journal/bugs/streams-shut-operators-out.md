# Access points' streams shut operators out

Found by the benchmark with 48,000 agents: after the leader's death, 20 of 540 requests for the status got no answer. Four nodes were left, with 12,500 connections each.

## Cause
A newcomer to a full node takes the place of an idle client, and a stream is never idle. So once streams had all of a node's places, every new connection was closed.
A small run shows it: three nodes and 900 agents, with the leader killed, and then 77 s of asking.

| connections a node | streams may take | answers on new connections | `roadside status` succeeded |
| --- | --- | --- | --- |
| 2,500 | all | 382 of 382 | 191 of 191 |
| 450 | all | 1 of 20 | 5 of 10 |
| 450 | all but 64 | 378 of 378 | 189 of 189 |
| 450 | **all but 2%** | 386 of 386 | 193 of 193 |

## Fix
Streams leave 2% of the places. A further one is refused as by a full node, so its site counts as `reconnecting`.
A fixed 64 came first, and shut half of the sites out of a very small node.

## Cost
A node that is short of descriptors carries 2% fewer sites, so in the last row not all found one. The 48,000 have not been run again.

## Test
`TestStreamsLeaveSomeOfANodesConnectionsToOthers`, in internal/rollout/fleet. It fails if streams may take every place.
