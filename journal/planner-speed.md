# What a plan costs

A whole street plan took 760 s of processor time, 81% of it in taking each covered journey off the gains of all its stops. Times here are processor
seconds on a machine whose load was four times its cores, where the same plan took 620. *Whole* is the street evening of 12,000 points, and *district* one of 2,000 with seed 2.

## The roofline
About 12,000 rankings (8,300 lanes, and the passes that find prices) each went over a sample of 4.8 million stops: 58 billion updates, at 50 ms a ranking. No layout makes that quick, so the count had to fall.
A ranking must at least look at each site, which is 144 million looks, or 3 s. Reading the scenario takes 13 s, and judging the plan 9.

## Bit sets
A lazy greedy ranking asks for a site's gain only 2.3 times. So the gain is now counted when it is asked for, on words of 64 journeys. Those of a word must weigh alike, so they are first sorted
into half octaves of weight, and each counts as its word's mean. A crowded site covers a random part of its journeys wholly, where it covered all of them in part.

| district, alone | seconds | miss |
| --- | --- | --- |
| before | 54 | 40.37% |
| bundles, ordered by the least hashes of their stops | 25 | 40.32% |

I had hoped for twenty journeys in each word that a site reads. That holds only for short ones, and most lanes are late:

| journeys in a word that a site reads, whole city | slack of 300 s | 1,200 s | 3,000 s | time to order |
| --- | --- | --- | --- | --- |
| **least hashes** | 12.5 | 5.2 | 3.9 | 1 |
| the same, with whole octaves of weight | 13.4 | 5.5 | 4.0 | 1 |
| then halved again and again by shared stops, one round | 13.7 | 6.0 | 4.1 | 3 to 7 |
| four rounds | 16.0 | 6.8 | 4.5 | 13 to 28 |

Long journeys are simply unlike each other, so better clustering does not pay.

## Fewer journeys, and what else was tried
| district, with bundles | seconds | miss | kept |
| --- | --- | --- | --- |
| 400 journeys past each site | 21.6 | 40.35% | up to 3,000 points |
| a quarter of them, at random | 14.7 | 40.45% | |
| a quarter, favouring heavy and short ones, weighed up to match | 15.1, 14.7 | 40.49%, 40.52% | no |
| 150 | 11.5 | 40.46% | |
| from there: fewer still in late bands | 9.9 | 40.71% | no |
| from there: take a site that is within one level, or two, of the best | 11.1, 11.1 | 40.52%, 40.61% | no |
| from there: 6% of the lanes in the early passes, not 15% | 10.9 | 40.54% | no |

I was sure of importance sampling, since long journeys are soon covered. It lost to plain chance.

| whole city, `roadside plan` | seconds | miss |
| --- | --- | --- |
| before | 620 | 39.72% |
| bundles, **120** journeys | 130 to 160 | 39.93% |
| bundles, 100 | 129 | 39.99% |

The whole city has 400 again. Those tables go by the planner's own miss, which [hid what passengers lost](picture.md#the-planners-sample).

## Small cities count each journey
With bundles everywhere, and journeys drawn in the order of memory, a 100-point city's plans were as good on average but not the same. Nine tests failed in two trials, among them fault tests whose scripts need a release of a certain length.
Such a plan takes seconds anyway, so below 1,000 points the exact count stays, and so does the order of drawing. Their placements are byte for byte the same as before.

That trial showed two weaknesses, which are still there. A re-plan on another day's traffic gains 0.67 points in the test city, where 0.74 would have it move 42% of all bytes, and the gain is judged on the trips that it was planned from.
And the search for a deadline's discount can try the largest twice. Interpolating between the two discounts that bracket the time cured that case, but was not tried further.

## The rest of a release
With [levels alone](levels-only.md), the whole city's release took 79 s, and nearly all of that was its chain. These change no result, and took it to 50:

| part | before | after | how |
| --- | --- | --- | --- |
| weighing batches | 31 | 8.5 | once and not twice, and a table in place of a binary search for a level's holders |
| ranking the cuts for an index | 13 | 4.7 | a counting sort, and one index fewer |
| bytes between shares | 13 | 6 | an array of the cut-offs in place, and one pass fewer |

Summing lanes band by band saved no processor time, but runs on all cores.

## Left
- Half of a plan is still counting gains, at about 190 ns each, and each ranking reads its band's megabytes cold. Ranking a band's lanes together would keep them in the cache.
- Judging is now the largest part of a release, 15 s of 50. Its samples could be kept from plan to plan.
- `Input.Memory` still allows for the samples that a large city now lets go.
