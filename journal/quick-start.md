# A quick start

## The problem
The slowest 1% of the street evening's starts took 3.0 s, and a start is due in 2. A real one over 24 Mbps of cellular took over twice a cold download of the smallest chunk.

I read the log of each start of over 2 s in a city of 400 points, 12 of 436. They were of two kinds.

- A better rung was on its way when the vehicle left range, or the link was slower than guessed, and the lowest rung began too late.
- On cellular of under 3 Mbps, the manifest took 0.7 to 2.6 s. It has 181 kB, half as much as the smallest chunk, and four fifths of it are hashes.

## What each change gains
`mkcity -kind evening -street -aps 400 -seed 3 -ride 300 -warmup 400 -scored 500`, on one placement. Losses differ by about 0.0005 by chance.

| | p99 of starts, s | loss |
| --- | --- | --- |
| before | 2.47 | 0.2013 |
| ask the access point for the lowest rung beside the better one | 2.29 | 0.2024 |
| over cellular, only a rung that takes half a second | 2.41 | 0.2009 |
| both | 2.20 | 0.2022 |
| both, and an eighth of the manifest over cellular | 1.89 | 0.2021 |
| the same, but the lowest rung only where cellular has not been measured | 2.06 | 0.2019 |
| **as built,** with the whole manifest charged afterwards | 1.94 | 0.2018 |

Seed 2, with rides of the usual length, went from 2.43 s to 1.98 and from 0.1773 to 0.1766, and the referee agreed.
**The whole city, on seed 1, misses the aim:** 2.55 s.
The median fell from 0.80 s to 0.61, but passengers don't see that. It counts the first whole rung, and the tablet still waits for a better one until the start is due.

A new tablet with a spool, at a round trip of 60 ms (`bench/start.sh`, medians of five on a busy machine):

| cellular | cold download | 04da27c | the lowest rung first | **the rung above it** |
| --- | --- | --- | --- | --- |
| 24 Mbps | 493 ms | 1,107 | 661 | 795 |
| 2 Mbps | 1,777 | 3,528 | 2,101 | 3,039 |

## The first rung on a link that has not been measured
I first took such a link to be four times slower than configured, so a new tablet began in the lowest rung. That met the aim of 1.5 times a cold download, at 1.34.
But on the players' road of 40 s the loss rose from 0.60 to 0.735, and Shaka by itself loses 0.675. That broke the older aim that no player does worse through the tablet, and its test.

Counting the earlier start in that test's loss would have passed it by 0.035, less than Shaka's own start varies. So the test stands, the doubt is gone, and a start may take 0.6 s. A new tablet then begins one rung up, as Shaka does.
That missed the aim, at 1.59. The table of simulations above is of half a second.

**The outline now comes in the look-up's answer, which gives 1.43:** 701 to 706 ms against 765 to 774, in three alternating runs of five starts.
The signed answer is then a header, so a slow link delays it no more than before. A second request by name would have needed a connection of its own, and a route.
A tablet asks so only out of range, and only for a title that it has no manifest of. Otherwise it would pay for 32 kB that it doesn't need. An earlier origin ignores the query.
The simulator still charges both round trips.

## The chunks after the first
In a crowded city a view's first five chunks had 8% of all loss. A third of first chunks played in the lowest rung and 1% in the rung above, and two second chunks in five played in one of those two.

| cause | rule | a view's loss in its first six chunks |
| --- | --- | --- |
| | as it was | 1.38 |
| With nothing asked for after it, a chunk gained nothing by stepping up: the step cost what the picture gave | A chunk still to come is taken to come as planned | 1.31 |
| The second was refused behind the first, and stepped down at once, with 5 s to go | It waits for the first | 1.21 |
| Once the lowest rung was asked for as insurance, a refused better one had no successor | The next rung is tried | 1.18 |
| A third of the relays of a full first chunk came too late | It needs 1.15 times its least time. With 1.3 the loss is the same | 1.18, and p99 2.40 s for 2.47 |
| The third was asked for before the first plan, so in the full rung between smaller ones | It waits for the plan (measured without the row above) | 1.13 |

Each is on top of the last, on 150 points with rides of 150 s. On the crowded city the first four took the whole loss from 0.0815 to 0.0798. With the other changes of that round, a release's night went from 0.0059 to 0.0044.
Keeping less of the backhaul's queue for starts gave 1.11, and was not worth the slower starts that it risks in a jam.

By mistake, a view with one rung at first forgot its refusals too, though it never waits. `TestEarlyChunksWaitForNoRelease` then failed: with a slow site its release took 3,308 s, where 3,290 are allowed.
With the rule kept to ladders it takes 2,949 s again. Why five vehicles' starts can move a release by six minutes was not traced.

**The slowest 1% are out of reach of these rules.** Of 45 starts in 3,700 that took over 2 s, 34 came over cellular in the lowest rung, in 3.2 s on average. That chunk needs 1.9 Mbps, which about a ninth of contacts lack.
Only openings that are already on the tablet could help them. The lowest rung of 2,600 titles' first chunks would take 1 GB, and a resumed view would gain nothing.

## The outline
| design | why not |
| --- | --- |
| The first chunk's hash in the look-up, fetched beside the manifest | The player needs the playlists before it asks, so a slow link carries as many bytes before the start |
| A tree of hashes with signed pages | A new stored format for every title, and a route at each access point. The radio brings a whole manifest in a tenth of a second |
| **The manifest with its hashes zeroed, from the origin alone** | Built. It has 32 kB. TLS vouches for it, as it does for the tracks that access points fetch |

The query for it is one that an earlier origin ignores, and a small manifest is given whole. So the tablet takes either answer, on the path that already resumes and races the radio.

**Invariant:** no chunk is asked of an access point, or played, without a hash from the manifest or from the origin itself. A stream drops offers until the whole has come.

The price: for a second or two after a start over cellular, the view still needs the origin, or an access point that reaches it. A resumed view pays one round trip for its first hash.
It also doesn't see that the tablet holds that chunk, unless the manifest is still in the spool.

## Tests that changed
| test | change |
| --- | --- |
| `TestAStartWithNoWiFiIsAsBoldAsAPlayerByItself` | It held the rule that this replaces. Its successor asks for the exact rung at three rates |
| `TestTheWaitForATitleToOpenCountsTowardsItsStart` | Its link is faster, so that the largest rung would fit but for the wait. It expects the same rung |

`TestATunnelCostsAViewThatIsAloneNothing` failed with the earlier start, and was right. A get that ended just after a tunnel was measured with the tunnel in it. Time without a byte is now left out.

## Shaka's first guess
The players' test failed in 2 runs of 7 on the fMP4 road, with the tablet's loss at 0.675 in all of them. It was Shaka by itself that varied. It takes its first rung from Chromium's guess at the link, which differs from run to run.
In the lowest rung it starts after 1.3 s and loses 0.675. In the next it starts after 2.1 s and loses 0.610. The tablet starts after 0.9 s, goes straight to the top rung, and pays for two large steps when the link falls.

| option | on that road | its cost |
| --- | --- | --- |
| While the cushion is under 14 s, a step up may take only a third of the link | 0.607, in three runs | A steady link gives the full picture later, and three tests of that fail |
| Begin one rung higher | 0.607, by arithmetic | A start would take about 1.9 times a cold download, where the aim is 1.5 |
| **Leave the tablet, and have Shaka use its own default guess** | 0.675 for both | The test no longer meets Shaka's better case, so it is weaker than it was in those runs |

With a guess of 1.6 Mbps Shaka did better in 8 runs of 8, and with its default in none of 8.
I take steady links to be commoner than ones that fall within six seconds, so the tablet stays.

### A thinner cushion
Recorded drives later showed that guess to be wrong: a careful first step up [loses less on three sets of four](recorded-roads.md#as-shipped). With 8.5 s for 14, the full picture still comes with the fourth chunk, and those three tests stand.

| loss | before | now | the best player by itself |
| --- | --- | --- | --- |
| a fall at 6 s, in 40 s | 0.675 | 0.606 | Shaka with a guess of 1.75 Mbps, 0.617 to 0.625 |
| a steady link, in 100 s | 0.059 | 0.085 | hls.js, 0.032 |

The steady road of `-full` failed already, and now fails by more. The two roads are the same for six seconds, so only a start one rung higher would pass both, and that misses the aim for starts.
