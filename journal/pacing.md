# Pacing a full district's cellular

## The problem
A full district slows all transfers alike, so a chunk that is due in minutes takes as much as one that is awaited. A trial that sorted the link's own queue took a cut's stall from 2.87% to 1.67%.
But that queue is the carrier's. The origin doesn't know its capacity, has several nodes, and hears nothing from dark sites.

## Options
| option | |
| --- | --- |
| The origin holds requests in a queue of its own | It needs the capacity, and each node's part of it. A tablet would take the wait for a slow or dead link. Not built |
| The district's surcharge | It comes through access points, a minute or two late, and never in the dark |
| Each tablet goes by its own rate | Signals differ by a factor of 50, so one tablet can't tell a full district from a poor corner. It remains as a guard |
| **Each answer has a horizon, and tablets keep to it** | The node averages many tablets' rates, against the best that the district has had |

A tablet spaces its fetches by the cube of what it has in hand over the horizon. A hard limit would have all of them stop and start together.

## Two controllers
The first was [an integrator](pacing-integrator.diff) that aimed at half the best rate. It swung between a link slowed to a tenth and one that was half idle, and idle time is what stalls a full district.
The second is a plain function of the slowdown, so a narrow horizon always means a full link.

| stall, one run each ([the towns](last-resort.md#the-towns)) | none | integrator | function |
| --- | --- | --- | --- |
| large cut | 2.87% | 3.06%; 2.56% if it knew each tablet's true district | |
| a jam on 500 sites | 5.35% | 7.87% | |
| cut 2; cut 3 | 4.45%; 1.95% | | 4.43%; 1.83% |
| cut 3, with [insurance](insurance.md) | 0.29% | | 0.17% |
| jam 2, with insurance | 0.97% | | 0.74%; 0.60% once a full district also starts triage |
| cut 2, with a last resort | 0.30% | | 0.14% |

So by itself it gains far less than the trial did. A district that is several times too small stalls whoever comes first. It pays once insurance or a last resort has brought the demand near the capacity,
and as the quickest sign that a district is full, which starts triage and the last resort's cushion. The small evening's loss is 0.0600 with it and insurance, for 0.0605.

## What it can't know
A tablet in the dark knows only the district where it last met a site. In cut 2, two districts' tablets had changed places, and each group kept to the other's horizon.
The true district took cut 3's stall, with a last resort, from 0.027% to 0.016%. Tablets in the dark are a group of their own, since they had narrowed the horizon of an idle district that they had left.
The request names the district and not the site, since it shows the tablet's credential.

## The drill's shaper
In the first drill a last resort stalled more than none: 0.62% for 0.41%, where the simulator had 0.10% for 1.2%. One took 7 s on a perfect signal. The shaper shares a pipe by turns,
and cut a last resort into pieces 32 times smaller than the others', each of which waited a whole turn. It now takes its turns in pieces as large as theirs.
