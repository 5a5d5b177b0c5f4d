# Relays that pass through memory

## The problem

Every pulled chunk was written to spare disk. In a simulated street evening the median site pulled 15 of its 20 Mbps, so a busy one wears its disk as fast as its backhaul allows: up to 79 TB a year.
But the spare disk is also a cache, and a chunk that is pulled twice takes backhaul from other viewers.

## What was tried

Each rule was replayed on the transfer log of one simulation, seed 1: 1,000 sites and 2,000 titles of the street evening for 1,500 s, and 300 sites and 200 titles with ladders and fading for 2,100 s.
A chunk counts as unwritten if it was sent whole before later pulls pushed it out of memory, and as pulled again if the log sends it once more after that.

| rule | memory, MB | street: writes saved | pulls added | small city: writes saved | pulls added |
| --- | --- | --- | --- | --- | --- |
| every chunk | 3.2 | 62% | 3.0% | 74% | 1.5% |
| every chunk | 6.3 | 66% | 3.2% | 78% | 1.6% |
| every chunk | 12.6 | 69% | 3.3% | 80% | 1.6% |
| a chunk's second pull is written | 6.3 | 64% | 2.1% | 76% | 1.4% |
| **a track's second viewer's are written** | 6.3 | 58% | 0.9% | 51% | 0.4% |

We expected the memory's size to matter, and it hardly does: a relay is sent within moments of its pull. What matters is what is forgotten. The usual rule of flash caches, to write on the second request,
pays once for each chunk of a popular title. Going by the track pays once for the first viewer's. Passengers come before disks, so the rule with the fewest added pulls was kept.

## Limits

The figures are a replay, not a run. Its log can't tell a relay from a staged chunk that was taken at once, which the daemon always writes, and the added pulls displace nothing in it.
The rule has since moved into the scheduler, so the simulator follows it too: see [simulator-charges.md](simulator-charges.md). A test shows the daemon itself writing nothing for one viewer, and pulling nothing for a third.

## The rule as it stands

Relayed and staged chunks count as spare space, so an access point with less than one chunk of it relays nothing. While one viewer alone has had a track relayed,
its chunks pass through 6 MiB of memory, and are forgotten when others need that. The rest are written to the disk, as are those for which memory has no room, and all while 64 or more clients are connected.

Most relays [pass through memory](../docs/access-point.md#the-backhaul). In a replay of a simulated street evening (1,000 sites, 2,000 titles) that spared the disks 58% of the bytes pulled
for viewers, and added 0.9% to those pulls, which `roadside sim` does not count. The rating stays the bound, since copies and staged chunks are always written.
