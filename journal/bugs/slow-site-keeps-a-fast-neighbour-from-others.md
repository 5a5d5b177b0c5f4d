# A slow site kept a fast neighbour from others

Found by an independent test of the relays' fixes on real processes, by a model.

## How it showed
`slow-site-keeps-a-fast-neighbour-from-others`: without the origin, a player at a site with 20 Mbps stalled while a site with 3 Mbps
relayed from the only holder, whose 1,000 Mbps were nearly idle.

## Cause
A holder had one place for relays. Since [it stopped hanging up on slow sites](fast-neighbours-hang-up.md), one could keep that for 8 s,
and others search for only 3 s. That fix assumed that they could ask elsewhere, but a rare chunk has no other holder.

## Fix
The uplink has 64 parts. A relay takes as many as its site can use, going by the least rate that it names, and another is admitted
while the free parts carry its least rate. Each is paced by its share of the parts that are taken.

## Test
`TestASlowSiteLeavesTheRestOfAnUplinkToOthers` and `TestRelaysShareNoMoreThanTheUplink` in `internal/ap`.

## Cost
A relay that shares an uplink can be slower than one that had it alone. No format or protocol changes.
