# Full radios pass over the same views

**The problem.** A copy at a crowded site covers only a share of a journey, so the road gets a second one. The planner took each site's failure to be independent: two copies that each serve 0.36 covered 0.59.
But a radio passes over a copy because its bid is low, and the same bid loses at the next full radio. A second copy there adds no airtime. Taking the hedge away, or [thinning it by band](copies-that-are-taken.md), had not gained.

**The change.** Each journey has a fixed threshold. A site that serves a share s can serve only the journeys below s to the power a, and fails independently among those. With a = 1 only a less busy site makes up for a busy one.
In a bundle that is one more mask for each site. It is for the full rung of catalogues with ladders, from 1,000 sites, where journeys are bundled.

Figures are the change in `viewing_loss`, one run each, on [these cities](evening-room.md). The small ones have bundles, 1,000 journeys and the large cities' jitter on both sides.

| | tight: 0.0836 | other: 0.0744 | small rush: 0.1098 | 2,000 sites: 0.0560 |
| --- | --- | --- | --- | --- |
| **a = 0.5** | **-2.9%** | **-7.7%** | **+0.5%** | **-5.4%** |
| a = 1 | +0.4% | -8.3% | +5.2% | -2.6% |

| whole city, with [the middle rungs' relay copies](egress.md) | loss | late |
| --- | --- | --- |
| seed 2, before | 0.0782 | 19.49% |
| **a = 0.5** | **0.0778** | 19.46% |
| and three times the journeys | 0.0774 | 19.37% |
| a = 0.85, a radio full at 0.6, and relay copies on the quietest 60% | 0.0786 | 19.74% |
| seed 1: before; a = 0.5 | 0.0834; 0.0825 | 20.94%; 20.89% |
| a rush, seed 5: before; a = 0.5 | 0.2880; 0.2880 | 31.9%; 32.2% |

So the whole city again gains a fifth or less of what 2,000 sites do, though it pays for the relay copies from that. The rule was not run alone there.
It is kept since it gains in the middle sizes, and the whole rush loses no more and stalls 1.67% for 1.72%. That rush is 0.3 points later.

**On top of it nothing else moved both small cities by over 1%:** when a radio counts as full, how steeply, the weight of its stay, of idle roads, of starts and of popularity, how far back a journey's links count,
lanes half as large, the rule by band, and a higher bid for last copies. A discount over 1,600 s gave 0.9% on both, which is about twice what chance does.

Fleets under 1,000 sites count single journeys, and don't have the rule. They would gain by the first table, but their placements would all move. Catalogues of one rendition were not tried.
