# Bringing the last resort to a site that can't supply it

## The problem
With [a last resort](last-resort.md) the whole unseen jam still stalled 0.039%, and its worst 1% of views 21 s. The aims were 0.02% and 10 s. We listed every stall of a town with its site, signal, district and crowd, and traced the requests before it.

| of jam A's 756 s of stall | |
| --- | --- |
| while waiting for the last resort itself | 98% |
| in range of a site | all |
| with a cellular signal under 0.12, in a district slowed to under a fifth | over 90% |
| at three of the 200 sites | 85% |

A signal belongs to a place. So at a crowded site with a weak one, cellular brings everyone a third of the last resort's bitrate, and the backhaul carries it for 107 of 170.
That is a plain shortage, for a minute or so of each view. A cushion of 25 s is too short for it, and was asked only of backhauls that were full.

## The towns
One run each. Take 0.005 of loss, or half of a stall under 0.02%, as chance. Most of a town is in its jam, and a seventh of the whole city, so the towns overstate both stall and cost.

    S="--titles 3000 --disk-share 0.0075 --warmup 200"       # and --last-resort; run with --cellular-budget 0.1 --stop-with-viewers
    J="--kind rush --street --unseen-jam --scored 700 --jam-share 0.9"
    roadside city A $S $J --aps 200 --vehicles 1800 --district-mbps 400 --seed 2     # up to 180 tablets a site
    roadside city B $S $J --aps 120 --vehicles 2200 --district-mbps 420 --seed 4     # up to 340
    roadside city C $S --kind worst --scored 1000 --jam-share 0.6 --aps 200 --vehicles 1400 --district-mbps 200 --seed 2

## The choice
A guide already gives the crowd and the cellular rate of each site ahead. A site is *starved* if its crowd's last resort would fill three quarters of its backhaul, which takes 80 tablets, and its cellular has under 2.5 times that bitrate.
From 150 s before, a view fetches the last resort of what it will lack there, over any link, and outside the district's pace. At the site it relays nothing larger. A street evening has no crowd of 80, so it pays nothing.

## Each change by itself
| loss; stall; worst 1%; starts' p99 | jam A | jam B |
| --- | --- | --- |
| before | 0.859; 0.066%; 12.2 s; 5.5 s | 1.072; 0.140%; 12.7 s; 6.2 s |
| **cover the stay** | 0.880; 0.017%; 6.0 s; 4.0 s | |
| and [places in the queue](queue-places.md) | 0.867; 0.015%; 5.2 s; 4.1 s. As built 0.868; 0.007%; 3.2 s; 3.4 s | |
| and cellular takes up what the radio was refused, and staging a better rung no longer lowers the bid for a smaller one | 0.854; 0.011%; 4.3 s; 5.1 s | |
| **and relay only the last resort there** | 0.864; 0.005%; 2.2 s; 3.3 s | 1.060; 0.012%; 3.6 s; 4.2 s |

The earlier jam 2, whose district is smaller still, went from 0.620 and 0.023% to 0.635 and 0.015%.

## What failed
Our first three guesses were about who wins at the site. None could help, since all who are there are equally in need. [The switches](starved-sites-trials.diff) are kept.

| tried on jam A, which had 0.859 and 0.066% | |
| --- | --- |
| The cushion's requests are floors | 0.863; 0.071% |
| A floor takes a place in a full queue, and may withdraw relays of any deadline | 0.870; 0.066% |
| The pace turns to the last resort at 60 s for 30, and is remembered three times as long | 0.880; 0.062% |
| The planner gives the last resort 1.8% of the disks, for 0.1% | 0.863; 0.078% |
| Cover, but not over cellular | 0.880; 0.050%. The backhauls on the way are full too |
| Cover at 4 times the bitrate for 2.5, from 200 s before | 0.886; 0.011%, for 0.867 and 0.015% |
| With no last resort, cover in the lowest rung, within the pace | 0.828; 0.42%, for 0.815 and 0.31%. Nearly every crowded site is then starved |
| That for the weakest sites only, outside the pace | 0.898; 2.9%. It fills the district |

## The whole city
Seed 1, which nothing was fitted on, one run of about 5,200 processor seconds. It has [the queue's places](queue-places.md) too, and whatever else changed between the two builds. The referee agreed, and found nothing impossible.

| unseen jam | loss | stall | worst 1% | starts' p99 | played in the last resort |
| --- | --- | --- | --- | --- | --- |
| before | 0.318 | 0.039% | 21 s | 2.1 s | 1.3% |
| now | 0.312 | 0.001% | 0.6 s | 2.0 s | 1.2% |

We had expected to pay about 0.004 of loss. The worst evening has not been run with a last resort and these rules.
