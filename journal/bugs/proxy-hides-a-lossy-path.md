# A proxy before the origin hides a lossy path

Found by an independent tester, on the real programs. No release has it.

## How it showed

A TCP proxy with CUBIC ran on the origin's machine. A site was asked to relay 30 chunks of 3 MB in a minute, over 20 Mbps with 60 ms. The table has those that came, in each run.

| | no loss | 0.2% | 1% |
| --- | --- | --- | --- |
| aa21c153, whose sites opened several connections | | 30 | 4 |
| 684c2c0a, likewise | 30 | 30 | 23, 16 |
| with lanes | 30 | 14, 13 | 2, 3, 3 |
| 8 lanes if the reader has lost packets and the sender has sent none again | | 13, 14 | 5, 10 |
| and pieces dealt in turn | | 22, 16 | 3, 5 |
| **8 lanes if the reader has lost packets and is far further off, dealt in turn** | 30 | 28, 29, 30, 30 | 11, 15 |
| the same with 16 lanes | | 30, 29 | 4, 13 |

## Cause

Only the sender asks for lanes, and it goes by its own sockets. Those lead to the proxy, and lose nothing.

## Fix

Once a reader has had a packet out of order, its credits have its shortest round trip. A sender whose own is under an eighth of that asks for 8 lanes, and deals its pieces in turn, since its sockets can't say which lane is full.

The first guess was that a sender behind a proxy never sends a packet again. That rule seldom opened lanes. Probably a probe or two are sent again on any busy machine, but that was not traced.

## What is left

A new connection's first chunk is mostly written to the proxy before the first word of a loss, and so goes at one connection's rate. At 1% the site then takes its link for slow, and refuses relays for a while.
Tablets and publishers send no credit, and so get one connection through a proxy, as they always have.

## Test

`TestASenderBehindAProxyDealsItsBytesOverLanes`.
