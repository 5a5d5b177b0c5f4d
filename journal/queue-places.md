# A crowd's relays filled the site's queue

## The problem
In a jam, titles with no last resort stalled although views were [insured](insurance.md). We had taken it that nothing could be bought at the worst sites, at any bid.
A trace of one stalling view showed something else. It asked for copies that were on the site's disk, and was refused as outbid, again and again.

A site admits 256 requests, and beyond 160 only those that are due soon or bid high. Each tablet keeps three relays open, and the backhaul sends seven of the lowest rung a second. So a crowd of 90 fills the queue with relays
that wait half a minute. The copies that the radio could have sent at once, which are all that [the placement for jams](jam-placement.md) is for, found no place. Nor did a floor, at a bid of 128.

## The choice
The bound stays at 256, since the daemon's memory goes by it. Relays that are not due within 10 s get 160 of the places, and one that bids three times as much takes the cheapest one's.
Relays no longer count against a low bid for a copy on the disk. In a full queue a floor takes the cheapest request's place. Nobody is withdrawn for a request that is then refused.
Under 160 requests nothing changes.

## The trials
One run each, on [the towns](starved-sites.md#the-towns) with no last resort. [The switches](starved-sites-trials.diff) are kept.

| loss; stall; starts' p99 | jam A | jam B | cut C |
| --- | --- | --- | --- |
| before | 0.815; 0.31%; 15.5 s | 1.052; 5.6%; 21 s | 0.683; 0.14%; 20 s |
| a floor takes a place, and may withdraw relays of any deadline | 0.816; 0.32%; 10.0 s | | |
| copies have 256 places of their own, so 512 in all | 0.806; 0.15%; 14.2 s | | |
| 256 in all, 160 for relays, and a floor takes a place | 0.805; 0.12%; 7.8 s | | 0.679; 0.13%; 19 s |
| the same with 80 for relays | 0.805; 0.16%; 7.5 s | | |
| 160, and a floor may withdraw relays of any deadline | 0.806; 0.07%; 8.0 s | 0.981; 3.4%; 15.6 s | |
| **as built:** 160, and a place is taken only by a request that is admitted | 0.804; 0.11%; 6.4 s | 0.983; 3.5%; 15.6 s | |

The last row's jam B also has the change to staged bids in [starved-sites](starved-sites.md#each-change-by-itself).
Withdrawing relays of any deadline gained in one town of two, and would break more admissions at every busy site, so it is left out.
With a last resort, the places took 0.014 off jam A's loss, and nothing sure off its stall.
