# Sharing a radio whose rate varies

## The problem
The scheduler took the radio's rate from its configuration. On a real radio the rate rises fourfold toward the mast and falls again, differs
between sites, and a slow tablet takes time from all the others. An admission made at the configured rate is then a promise that can't be kept.
The tablet had the same fault with cellular: it knew only how much slower than configured a chunk had been, up to eight times, and forgot it with each view.

Unless a row says otherwise, figures are from `roadside sim` on a 1,000-point Porto district with fading links, seed 2, scored from 900 to 1,500 s.
*Full* is the whole city on seed 2, from 1,500 to 2,100 s. Each is one run, since a run is exact.

## What an access point can know
It is told nothing of the signal. It learns a tablet's rate only while it sends to it, and it serves one tablet at a time, so most of what it knows is stale.
Three things stand in: the last sample, which counts half after 2.5 s; the site's pattern, which is the mean rate in each eighth of the stay that the tablet
expects; and the tablet's level against that pattern. A tablet whose estimate is only a guess is looked at again after 60 ms, so a wrong guess costs little, and the
probe carries useful bytes.

| scheduler | late | stall | admissions broken |
| --- | --- | --- | --- |
| equal airtime for all who wait | 23.6% | 7.6% | 2.7% |
| highest worth x rate | 13.8% | 3.1% | 0.12% |
| the same x (rate / peak to come) | 12.3% | 2.2% | 0.12% |
| squared | 11.7% | 1.9% | 0.12% |
| to the fourth | 11.5% | 1.8% | 0.13% |
| the third row, configured with twice the real rate | 12.3% | 2.2% | 0.12% |

We had expected the estimator to matter most. It hardly does: a sample life of 1 or 4 s, rechecks every 0.15 s and half the safety margin all gave 11.7 to 11.8%.
What matters is waiting for the mast. Worths range over two decades and rates over a factor of four, so without the last term a valuable chunk is sent at the edge
of range, in four times the airtime that it would take five seconds later.

## The roofline
A site's peak is 150 Mbps x 0.956 for headers x 0.8 for the mean signal x 0.92 for poor sites, or 105 Mbps. At access points with over 60 requests waiting:

| sent | share of airtime | rate | that tablet's peak |
| --- | --- | --- | --- |
| by gain, with a fresh sample | 82% | 90 Mbps | 98 |
| by gain, on a guess | 10% | 82 | 96 |
| by deadline | 8% | 36 | 61 |

So a crowded radio carries 85 of 105 Mbps, where equal shares would carry the profile's mean, 68. With unlimited disks the full city is 0.17% late. The radios are not what is short.

## What else we tried
| change, from 10.8% | late | kept |
| --- | --- | --- |
| The planner goes by each site's measured radio, not the configured one | 9.6% | yes |
| and spreads second copies from a smaller crowd | 9.3% | yes |
| Worth to the power 0.5, 0.25, so that rate counts more | 9.65%, 10.4% against 9.62% | no |
| Staging six stops ahead | 9.44% | no: a later fit preferred three |
| Cheaper relays | 9.42% | yes |
| Five relays queued, not three | 9.87% | no |
| Three rounds of a 32-run factorial over 28 constants | 8.2% | most |
| A relayed chunk counts three times on the radio, since a sixth of what busy backhauls pulled was never collected | 7.81% against 7.97% | yes |
| Pull less for a tablet that is about to leave | 7.69% against 7.97% | yes |
| Refuse a request that is due before the tablet reaches the mast, unless it gains as much a second as the radio usually does | 8.02% against 8.05%. In a town with twice the vehicles, stall 31.1% against 33.2% | no: little for twenty lines and a new reason to refuse |
| Among the requests that must all go before one deadline, send the best first and not the earliest | the same. In that town, 46.6% against 47.0% late | yes: it is less code |

## Airtime that is never played
A third of radio bytes are never played, which looked like the obvious saving. It is not one. Nearly all of it is idle airtime: placed bytes go unwatched for 56% at
access points with under two viewers, and for 13% at those with over 25. A floor on what is worth taking trades it for late chunks: in the fit, doubling the
floor from 0.005 cost more than any other constant gained, because a copy that is passed by as "likely to be met again" is often met where the radio is full.
We kept a floor of 0.001 and a shorter expected view, which take the radios' load from 1.55 to 1.50 of what is due.

## Cellular
The tablet now keeps a rate in bytes a second, from its own transfers, whole or cut short. On joining it takes the geometric mean of what other tablets told that
access point, with their spread. Allowing for none, one and two spreads gave 2.19%, 1.90% and 1.68% stall for 11.68%, 11.71% and 11.89% late.

## The full city is another problem
| full | late | stall |
| --- | --- | --- |
| before the fit | 14.0% | 9.1% |
| after | 12.7% | 7.4% |
| equal airtime | 25.9% | 13.5% |
| `random` with `greedy` | 26.6% | 11.2% |

On 1,000 points we are at 0.31 of the peer's late share, and at full size at 0.48. In the centre, backhaul and the districts' cellular are both full. A view that
stalls there is late from then on, so 7.5 of the 12.7 points are chunks that were never played. That is a shortage of bytes, which no order of sending mends:
of what the busy backhauls pull, 85% is passed on and watched. It takes more placed hits, or a smaller picture ([ladder.md](ladder.md)).

## Two faults that tests found
- A tablet that had been measured at a twentieth of the rate was, two seconds later, promised most of the site's usual one, since its stale sample faded into the
  pattern. A promise now goes by the lower of the estimate and the last sample.
- With the backhaul gauge in the simulator, an origin that is eight times oversubscribed makes every link look a hundredth as fast, and bulk filling all but stops,
  also from peers. The daemon does the same. It is by design that bulk yields to starved viewers, but the gauge can't tell a slow origin from a slow link.

## Staging was fitted to one city
The fit staged further ahead, and on less likely turns. On a 200-point town with small disks, a night's late share then rose from 2.9% to 5.2%. Two things were wrong
that the fitted city hid. A staged chunk could be due 3 s after the tablet's arrival, which left no time to relay it if the staging failed. And a busy access point with
room for 32 chunks had evicted it by then. With 30 s of margin, and no staging that the spare space won't outlast, the town is at 2.4%, and the fitted city keeps its gain.

## What the costs cost
The plain evening on seed 1 was 2.43% late when the simulator gave things away. The released code on links 4.4% slower, with a join 0.17 s longer, is 3.35% late and stalls 0.44%.
Today's, which also pays for its gauge, its control bytes and the vehicles that leave without a word, is 3.96% and 1.14%. We suspected our new constants, which were fitted on
fading links. They are not the cause: on the plain city of seed 2, from 1,300 to 1,700 s, they gave 5.24% late, and four groups of the old ones 5.27 to 5.43%.
The centre is so near its limit that each percent of supply counts several times.
