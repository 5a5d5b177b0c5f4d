# One chunk that a neighbour was still reading stopped a site's relays

Found by a worst evening of 16 sites on the shipped programs, with 3 MB chunks. Release 5 counts its room in the same way.

## How it showed

The evening broke "a prompt no": 60 of 5,840 verdicts took over 0.35 s, on a machine that kept up. Most were at two busy sites, whose backhauls carried 0 to 4 Mbps of 20 for up to 50 s with over 20 pulls queued.
Their tablets were told `no-backhaul` every 3 s, and nothing was logged. With no bytes coming, each verdict on a relay waited for a sign of life.

I first suspected the sites' lossy links, and then a stuck credit on a kept connection. The 3 s gave it away: that is how long a pull waits for room on the disk.

## Cause

A chunk that is deleted or evicted keeps its blocks until its last reader closes. The room that the scheduler was told of left those out, so it evicted too little. Spare space is always full, so
one such chunk makes every larger pull wait and fail, however large the disk is. A send to a tablet ends in a moment. But a neighbour whose viewers leave its fills only their floor reads one chunk for over a minute,
and a release deletes many copies that neighbours are fetching.

Drills with small chunks and the simulator never showed it. The simulator has no readers.

## Fix

The store counts such chunks as `Lingering`, and the spare room leaves them out. A pull that finds no room has the scheduler step again, since the chunk that was just evicted for it may linger too.

## Test

`TestRelaysGoOnWhileAChunkThatIsGoneIsStillBeingRead`, for an evicted chunk and for a deleted copy.
