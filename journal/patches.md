# Sites are sent what has changed

## The problem
`bench/leader.sh` was first run at its full size, 12,000 agents and 8,000 ladders, on three cores. The first plan took 213 s to reach all sites. Withdrawing one title
sent each site 1,233 kB, took 280 s and cost the origin its leader three times. Every node was writing the same table 4,000 times, and working out 456 lanes' feeds for each site
though no site had anything to fill.

The agents hid a further cost. A real access point fetches a new map of holders for each new table, which is 460 kB here, and 9 ms of a node's time.

The floor for one title is its four entries, about 100 bytes, and the signed record. For a table from nothing it is about 350 kB, of which 200 are the 31,343 tracks' random IDs.

## Tables
| option | verdict |
| --- | --- |
| zstd with the old table as its dictionary | Not built. The site would need the whole old table in memory, 5.6 MB |
| Copy and insert, byte by byte | Not built. It does nothing for new entries, and a release has 6,000 |
| **Entry by entry, in columns, each compressed by itself** | Kept. The site reads the old file a page at a time, and holds 4,096 entries' columns |

A span is guessed from the track's old spans, from its spans in a chain's next layer, or from the last track of the same rung, whichever is best.
The stored form is the same as before, so every digest stays, and the digest is the check.

| | bytes | to make |
| --- | --- | --- |
| whole, through zstd | 1,189,489 | 128 ms |
| a patch on nothing | 647,156 | 58 ms |
| one title withdrawn, and published again | 1,507 and 1,858 | 5 ms |

Applying a patch takes 0.24 s of a server's core, about as long as listing one share from the table, which the site does anyway.
Of the patch on nothing, 215 kB are track IDs, 182 levels, 101 titles and 86 spans' ends. Guessing a rung from its title's other rungs might save 150 kB, but needs a record for each title on the site.

## Shares and feeds
I had expected the share to matter. It is 1.2 kB, and the feeds are the rest, and nearly all of the work: each takes a binary search in a ranking that is not in the cache.
So a patch has feeds only for lanes in which the site may have something to fill. `placement.Gains` finds those with one bit for each lane and cut-off.

| 4,000 orders | bytes each | processor time |
| --- | --- | --- |
| whole | 11,391 | 2.2 to 5.3 s |
| patches on nothing | 8,038 | 3.7 s |
| patches, for one title | 280 | 0.04 to 0.09 s |

The other lanes keep older feeds. Those serve only to refill a damaged chunk, with the origin as the last resort, as the feeds of an unchanged share always have.
Remembering what each stream was sent would have kept them exact, but saves no work.

## The map of holders
| option | verdict |
| --- | --- |
| The site keeps its map if its own cuts are nearly the same | Not built. In a small town they often are, though a new site has joined |
| A hash of the rankings | Not built. One cut-off that moves by a level, on any site, would send every site a new map |
| **A hash of who holds a part of which lane** | Kept. The site moves its map to the new table |

## The rate
At 40 MB/s a node, three nodes need 65 s for a first table, and still 35 s at the floor. [That rate](overload.md) was set on four-core machines with gigabit links, where 200 MB/s cost the leader its majority.
The real city's nodes have 32 cores and 100 Gbps. It is now 10 MB/s a core, and falls back while the leader's pulse is late. **The fall-back has not been tried on a full link.**

## The index
A placement's index takes the rankings of unchanged lanes from the last one. Ranking all took 0.55 s on each node. A cut changes every lane, and gains nothing.

## At full size, on three cores
One run each, from an origin whose titles were already published. The second also has other work on the planner.

| | before | now |
| --- | --- | --- |
| the first plan reaches all | 213 s, and two leaders lost | 103 s, and none |
| one title withdrawn: the leader's processor time | 163 s, heartbeats included | 3.0 s, without them |
| a site's bytes for that | 1,232,631 | 2,538 |
| one title published | not run | 5.5 s and 3,411 bytes |

Agents of 04da27c ran against the new origin too, 300 of them. They got every table whole, and their repairs were as prompt as before.

## What is left
- The first cut at full size took 76 s, and etcd kept losing its majority. [busy-leader.md](busy-leader.md) goes on from there, and replaces the rate.
- A placement is still encoded, stored and decoded whole: 20 MB, 0.3 s on the leader and 0.55 s on each other node.
- The agents fetch no map of holders. After a repair, 12,000 real ones would cost the nodes 110 s of processor time and 5.5 GB.
