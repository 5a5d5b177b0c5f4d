# Why relays over a long backhaul get only three quarters

**The problem.** [Relays over 20 Mbps with 120 ms and 0.5% lost](backhaul-sending.md#the-far-row-is-missed) had got 0.81 of the best plain TCP in three runs, for an aim of 0.85.
Since then [a crawling connection is dialled again, and uplinks are measured sooner](bugs/three-regressions-of-pace.md). Neither had been tried on shaped links.

## The rows now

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

One chunk of 3 MB was pulled five times, and given up at 2.9 and at 2.6 MB. Keeping the bytes of a pull that is given up, for a few seconds, could gain up to 0.1. It was not built, since it needs room in a router's memory.
