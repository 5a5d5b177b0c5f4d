# The reserve: free disk, or more copies

The design keeps 9% of each disk free: 6% to repair a cut, and 3% for rollouts and staging. The first full simulations met the
late share and missed the placement miss share by 2.5 points, and no change to the planner's search was worth more than 0.3
([planner.md](planner.md)). Disk is: 7% more of it is worth 1.3 points.

| option | verdict |
| --- | --- |
| Keep the reserve free (until commit 741edb0) | Built first. Simple, and 7% of every disk waits for a power cut |
| A smaller reserve | Not built: a 6% cut could never be repaired |
| The reserve only on quiet roads, where disk is worth least | Not built: fewer backhauls would carry the repair, and a release would crawl on the busy ones |
| Extra copies in the reserve, beyond the targets | Built and kept |

The targets are still those of a plan for 91% of the disk, so after a repair the city has no fewer copies than it had under the first design.
The chunks of a title's first minute have no extras, so the urgent repair is as before.

Districts of 2,000 access points, tuning seeds, expected miss shares:

| | reserve free | extra copies |
| --- | --- | --- |
| an ordinary evening | 33.90% | 32.58% (lanes of 3%, not 2%) |
| bulk repair of a 6% cut, as a share of all placed bytes | 5.8% | 0.85% |
| its most loaded access point, over the mean | 1.01 | 1.10 |
| placements for the bulk | 1 | 2: one drops, one fills |
| links of a release | 3 | 4: the first mostly drops |
| miss after the release | 32.50% | 31.86% (with a third of the journeys, which costs about 0.7) |

## What went wrong on the way
- With extras, a lane no longer lacks copies at every level from some level up. Giving a whole lane to a new holder for a hole at one level
  wasted most of the room. Holes now go first to holders whose cut-off is just above them.
- Access points fill ahead toward their planned share, so they fetched again what had just been dropped to make room. They no longer do while a planned holder is out.
- In a test city of short titles, early chunks were a fifth of the lost bytes, and did not fit in 2% of the disk. Extras were dropped for them and fetched
  again when power returned: 31% of the lost bytes moved, where the test allows 20%. The free part now grows with the early chunks' share of the catalogue.
- With 2% free, every link of a release would be tiny. Old titles now move a third of a chain ahead of the new ones, and the links after the first have 7% to fill.
- An access point that came back with a share on an older table was measured by mean chunk sizes. The old margin had hidden that;
  a random test with uneven chunks overfilled a disk by 1%.

In the full city the bulk is smaller still, 0.1% of all bytes, and its pieces are large beside it. The most loaded access points of its three placements first fetched 0.9%,
2.6% and 2.4% of a disk, because a hole at the bottom of a lane went to a random access point with the whole lane. Asking whoever lacks least made that 0.8%, 0.5% and 0.3%.
That is a quarter of the 6% that every disk took with the reserve free, but still 17 times the mean: extras make the repair short, and far from even.

The cost: room for the bulk is less even. In a test city of 100 small disks the most loaded takes 1.3 times the mean, since a few have hardly any extras
to drop; letting the access points take turns at dropping changed nothing, and we raised that test's limit from 1.2 to 1.35. And a cut larger than the extras finds less room for early chunks, so their repair may push late chunks below their targets.

## Repair that ended below target
A power cut on 1,000 access points ended with copies still missing, on disks that had room for them. So did one on 300, after 34 rounds of making good.
The planner alone shows it in half a second: let five access points verify half of each bulk placement, and repair again.

- A share with gaps was treated as a wiped one, and was given back all the extra copies that it had dropped. Those took the room of its gaps. Gaps count as held, so nobody
  stood in for them. Leaving the extras away took the test city's 4% and 5% cuts from 25-51 missing copies to none.
- A 6% cut still left 70. We guessed that heavily trimmed disks were fetching their extras again, but moving that threshold changed nothing. Room was asked only of the access points that
  lack the least of a lane, and those had no extras left. A bulk repair that leaves more missing than it replaces now asks every disk for room for the largest missing copy. That leaves none at 6%, and at most 4 at 7%.
- With five times the vehicles, 1,000 access points still ended below target, and `repair_early_s` was 3,194. Some access points filled nothing for minutes, and their gaps waited for them.
  Others now stand in for the gaps that a budget can't cover, and stay until those are really filled. `repair_early_s` became 927, and `repair_full_s` 5,055, for 0.9% more bytes.
