# Relays over a long backhaul: keep what has come

**The problem.** [Relays over 20 Mbps with 120 ms and 0.5% lost](backhaul-sending.md#the-far-row-is-missed) had got 0.81 of the best plain TCP in three runs, for an aim of 0.85.
Since then [a crawling connection is dialled again, and uplinks are measured sooner](bugs/three-regressions-of-pace.md). Neither had been tried on shaped links.

## The rows before

| relays | median | range | runs |
| --- | --- | --- | --- |
| clean; losing 0.5%; losing 2%, all beside another benchmark | 0.90; 0.82; 0.91 | 0.86 to 0.93; 0.74 to 0.92; 0.83 to 0.93 | 3 each |
| thin uplink | 0.88 | 0.84 to 0.92 | 3 |
| far | **0.73** | 0.65 to 0.89 | 10 |
| far, with [no redial while waiting pulls fill the link](far-relays-redial.diff), at the same time | 0.74 | 0.68 to 0.81 | 10 |
| far, with no redial at all | 0.73 | 0.64 to 0.76 | 4 |
| far, at 4963ec71, before both changes, at the same time | 0.70 | 0.64 to 0.75 | 4 |

So the two changes cost the far row nothing that shows, and 0.81 did not repeat. Three runs say little here.

## A wrong guess

The first two sets of three gave 0.68 and 0.65, and each run of the second had one redial on a full link. The rule sees only the running pull's bytes, and those that wait can take most of the link from it.
The diff counts theirs too. That left no redial in ten runs, for three, and changed the rate by less than the noise. It is not in.

## The cause

The link is full: it carries 17.3 Mbps, where BBR delivers 18. By the site's log of ten runs, the pulls' bytes went so:

| | far | thin uplink, 3 runs |
| --- | --- | --- |
| whole chunks, and pulls that were open at the end | 84% | 96% |
| given up, and **pulled again from the first byte** | 11% | 2% |
| given up for good | 4% | 1% |

One chunk of 3 MB was pulled five times, and given up at 2.9 and at 2.6 MB.

A trace of each pull and each sender's window, four times a second, showed why pulls are given up. **The running pull gets about half of the link.** Each has its own connection, and two or three that wait take the rest.
Their windows all see one queue, so any split is stable. The running one is then withdrawn as late, and its tablet, which has no cellular, asks again within 10 ms. Tablets also cancel later chunks for an overdue one, and ask for them again after 1 to 10 s.

## What was chosen

- **A pull outlives its last request by 5 s.** It stays in the scheduler as a staged pull that is never listed, so its room and its bytes are counted as any other's, and a second request is admitted for the rest alone. It ends at once if another pull lacks room.
  It needs no further memory: while it holds some, the next pull goes to the disk.
- **A pull that has lost its turn reads nothing,** from the origin as from a neighbour. Only the next one fills gaps. That deletes a rule, and it keeps a kept pull off the link.

| far, eight runs each, side by side | median | mean | range |
| --- | --- | --- | --- |
| b689bdcf | 0.76 | 0.75 | 0.66 to 0.81 |
| the second change alone | 0.76 | 0.75 | 0.63 to 0.83 |
| the first alone | 0.82 | 0.82 | 0.76 to 0.93 |
| **both** | **0.84** | 0.84 | 0.78 to 0.88 |

The other rows, as medians of six on cores that were short (the emulator was late with up to 13% of its packets), went from 0.87, 0.84, 0.85 and 0.87 to 0.87, 0.86, 0.88 and 0.88.
The simulator keeps no pulls, so its figures are unchanged. An independent test found that a small kept pull held the room of a larger one, so the room now goes by the largest.

## What failed

[One diff against b689bdcf](far-relays-trials.diff) has most of these, as switches. Figures are means of four to nine runs of the far row, mostly against a fixed 17.9 Mbps. A mean is good to about 0.02.

| tried | share | Mbps on the link |
| --- | --- | --- |
| nothing | 0.73 | 17.6 |
| **Strictly one at a time:** the next pull gets credit only when the running one has 1.5 round trips left, or 4 on a new connection | 0.74 | 14.2 |
| the same with pulls kept for 1 s; and with 3 and 6 round trips | 0.74; 0.73 | 14.6; 14.2 |
| the same with the floor below, and 2 or 4 round trips | 0.77, 0.74 | 15.9, 15.5 |
| kept for 1 s, paused pulls still in the gaps; and with none in the gaps | 0.74; 0.82 | 17.4; 17.2 |
| **The site tells the origin its rate,** which is a floor under the running pull's window, with BBR from the start and no dips. Kept for 1 s | 0.81 | 17.3 |
| the same floor on top of what was chosen, which got 0.85 beside it | 0.85 | 17.6 |
| BBR from the start alone, on top of it; and with no dips | 0.82; 0.84 | 17.1; 17.2 |
| kept for 0.5 s and free to run, with no dips; with BBR and a pool of connections for pulls alone; with waiting pulls that yield 1.5 times as fast | 0.80; 0.80; 0.77 | 17.3; 17.3; 15.3 |
| likewise, with the next pull opened at less than half of the lead | 0.72 | 14.2 |

I expected strict order to be the cure. It wastes next to nothing, but idles the link as much: a connection that has not carried a chunk needs 0.6 s to reach the rate, and up to 3 s if another's queue ends its slow start.
Keeping for 1 s gains nothing while paused pulls take the gaps, since most of what is lost then belongs to later chunks, which are asked for again later than that.

A floor of 1.3 times the rate, with no dips, gained 0.02 and 0.03 on the rows of 30 ms (six runs each). That is about the noise, and it changes the protocol, so it is not in.

## What is left

**The aim is missed by a little.** At ec5458b7 a first set of three runs gave 0.80, and twelve more 0.84. All fifteen have a median of 0.84, and range from 0.70 to 0.92.

A run of 24 s loses 0.5 s before its first byte, and as much in slow start. The running pull still shares the link with the next. One connection for all pulls, whose streams have `link`'s credit, remains the design that would end that.
