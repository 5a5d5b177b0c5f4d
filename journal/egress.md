# What the origin still sent

**The problem.** The whole street evening's egress rose from 0.099 at aa21c153 to 0.114. On 400 sites it rose only from 0.370 to 0.375, since most chunks have no holder there at all.

## Why a pull went to the origin
We counted each search's end, on the whole city of seed 1, from 600 to 800 s. These are percents of the bytes that were searched for.

| | full rung | rung 1 | rung 2 | surprise hits |
| --- | --- | --- | --- | --- |
| a neighbour sent it | 52.6 | 9.3 | 1.9 | 9.1 |
| nobody holds it | 0.0 | 2.9 | 1.6 | 0.0 |
| it has under nine holders, and all were busy | 3.9 | 7.9 | 2.1 | 2.4 |
| as that, and a holder had asked to be spared (new) | 0.4 | 1.9 | 1.2 | 0.1 |
| the backhaul was idle while others waited, so nobody more was asked (new) | 1.8 | 0.2 | 0.0 | 0.3 |
| nine were busy, or there was no slack | 0.2 | 0.1 | 0.0 | 0.0 |

**The rise is the product's,** and not the simulator's. The [two new rules](neighbours-on-real-links.md) end 6% of the bytes' searches, which is up to 0.024 of egress, for a rise of 0.015. Some of those would have found all holders busy anyway.
We did not run the city without them. Both stay: one keeps a holder's firewall open, and the other a full backhaul busy.

The larger cause is older. **Two thirds of what the origin sent was middle rungs.** Relay copies go by a chunk's worth by the road, which is little for those. So half of rung 1 had no relay copy, and a twentieth all four.
Yet a rare title is played in rung 1 about as often as in full, and always by relay.

## The change
The middle rungs' relay copies may take 3% of the disks, on the quiet sites as before. Each row is one run, with [the rule for full radios](full-radios-alike.md).

| whole city | egress | from neighbours | loss |
| --- | --- | --- | --- |
| seed 1, as built | 0.114 to **0.089** | 86% | 0.0834 to 0.0825 |
| seed 2, scored for 800 s after 1,500 | 0.123 to 0.095 | 78 to 85% | 0.0782 to 0.0778 |
| a rush, seed 5, for 700 s after 800 | 0.113 to 0.090 | 78 to 84% | 0.2880 to 0.2880 |

Seed 1's first figures are of 89c91bf8. The other two rows are of the trial, which also gave the middle rungs' part of the usual 5% to the other rungs. The run of the copies alone at full size ran out of time.

By themselves on 2,000 sites, they took egress from 0.271 to 0.240, and cost 1.1% of the loss. On 400 they cost 0.7 to 1.6%. So the share falls to nothing at 2,000 sites, and smaller fleets are placed as before. Nothing between 2,000 and 12,000 was measured.
My first form shrank it only in proportion to the fleet. In a town of 100 a repair after a new title then fetched 11% of its stand-ins' bytes again, for 9%, and a test allows 10%.
