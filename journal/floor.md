# A floor under the viewing loss

## The problem
The street evening loses 0.10 to 0.14, and we wanted to know how much of that is forced, and to work toward 1.3 times it. The radios force almost
nothing, so we guessed that disks and backhauls do, and that a bound which priced them would come near us. That guess was wrong.

## Why it holds
Each radio's and district's minute, each backhaul's five minutes, each disk and the allowed cellular bytes get a price. A view buys the cheapest bytes for the
best rungs, which is solved exactly, with rungs mixed in any proportion and steps between them free. Any prices give a bound, so a search that ends early only loosens it.

| difficulty | answer |
| --- | --- |
| The disks hold 800 million chunks. A placement that knew the live views would hold all that they play | A copy's rent is split over the views that *might* use it, by how often its chunk is played and how many views pass. The tolls on any copy then come, on average, to at most its rent. So this part holds on average, and not for each run |
| Rents fitted to the live views would know them | They are fitted to the same plays dealt out again, and then frozen. Links' prices may know anything |
| One pull can serve several views | Each pays its share among all the views of that title that could use the pull. What was pulled before a view began counts as more disk |
| A stall moves every later deadline | Without disks, only bytes count: each moment is played from some rung or stalled. With disks, a chunk's toll depends on which it is, so a view is cut into blocks, and a stall of one chunk excuses one chunk in each |
| A stall before the window is free, and one in it adds to the divisor | Without disks, a view that began earlier is counted as lasting until the next. With disks we found no useful way, so there such a stall counts |

## What it gives
Seed 1, 12,000 points, 8 cores of a busy machine. Worths are of the best prices found.

| scenario | options | floor | worths | time |
| --- | --- | --- | --- | --- |
| street evening | `--cellular-load 0.03` | 0.0001 | all under 0.0001 | 82 s |
| street evening | `--disks --cellular-load 0.03` | 0.0000 | all under 0.0001 | 163 s |
| evening with fading and one rendition (late share) | `--disks` | 0.0010 | all under 0.0001 | 167 s |
| street evening, scored from time 0 | `--cellular-load 0.03` | 0.0001 | all under 0.0001 | 118 s |
| street evening, scored from time 0 | `--disks --cellular-load 0.03` | 0.0000 | all under 0.0001 | 264 s |
| street rush | `--cellular-load 0.05` | 0.0068 | radios 0.0114, districts 0.0058 | 84 s |
| street rush | none | 0.0068 | radios 0.0115, districts 0.0059 | 82 s |
| plain rush with a ladder | `--cellular-load 0.05` | 0.0000 | radios 0.0130, districts 0.0048 | 45 s |

The radios alone give 2.47% late on the plain rush ([rush.md](rush.md)), and these prices gave 2.21%. So the older search stays for that case.

## Why it is so low
We took the disks away altogether in a trial build, and made each view pull its own bytes. These searches were short, so the true values of their problems are somewhat higher.

| street evening, no disks and no shared pulls | floor |
| --- | --- |
| 12,000 points, cellular load 0.03 | 0.009 |
| 1,000 points, cellular load 0.036, where we lose 0.064 with disks | 0.000 |
| the same, scored from time 0 | 0.108 |

Viewers need at most 30 Mbps for each access point, and its backhaul has 20. But the first half hour is not scored, so a system that knew each route and each passenger's
stay would play nothing then, and load ahead. An hour of backhaul nearly carries half an hour of viewing, without any disk. So we expect that no better way to price disks
would lift this kind of bound near our loss. One that did would have to charge for not knowing: where a vehicle will go, and when its passenger will stop.
We did not build that. The distance from us to the floor is therefore no measure of what a better design could gain.

Scoring from time 0 doesn't help either: with the disks back, the whole city's floor is again 0. How much of that is slack in the tolls we don't know.
On 1,000 points they are surely weak. The bound knows which chunks the run's 16,000 views play, and the disks hold many copies of each.
With no backhaul at all it gave 1.1% late on the fading evening, where our placement misses 41%.

## The search
At first a price moved by its own round's excess, clipped. Views then rushed one cheap slot after another, each slot was idle in most rounds, and all prices sank:
a case whose answer is 1/6 gave 0.00004. Carrying the clipped excess over, and letting views mistake prices a little while searching, mended it.
A proof from the mean of ten rounds' prices gave 0.00679 for 0.00681, and was dropped.

## Checks
Tests compare it with exact answers for a radio, cellular, a backhaul and a disk. They also try every order and rung for two views on one radio, where it
is 0.28 of the best on average, and every placement under every deal for three disks, where it is 0.95. Simulated runs of a starved district, with three placements, stay above it.

## What the command assumes

It grants full knowledge of routes, signals and when each passenger will leave, unlimited tablets, and links without headers or failures.
Nothing before the window has to be played, so all that time may go to loading ahead. It assumes that a tablet fetches only for the view that has begun.

| flag | effect |
| --- | --- |
| none | Only radios and cellular bind: disks and backhauls are unlimited. This holds for every single run |
| `--cellular-load X` | Holds for the runs whose `cellular_load` is at most X. Cellular never lowers `late_share` |
| `--disks` | Disks and backhauls bind too. This holds on average, when what the live views play is dealt to them at random, for any placement that knows how often each chunk is played but not by whom. With a ladder, it counts a view's stalls and wait before the window as if they were in it. It is refused for a release |
| `--json` | Prints `least`, the floor, and with a ladder or `--disks` the `worth` of each resource: a tenth more of one lowers the floor by about a tenth of its worth |

`--disks` counts the links more loosely, so where radios are what is short it gives the lower floor of the two. A whole city takes one to five minutes on 8 cores.
