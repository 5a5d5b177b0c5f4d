# Recorded roads

## The problem
On poor stretches of real drives, players stalled more through the tablet than directly. On six of them hls.js stalled 107 s against 62, and a client with Media3's rules 108 against 92.
A view that was alone gave its picture 0.85 to 0.95 of the link, so its cushion hardly grew before the signal went.

## Options
We ran the tablet's logic and rough models of two players over 344 poor stretches of those six drives, at their own rates, half and a quarter. Figures are means for three minutes.

| rule | stalled, s | picture lost |
| --- | --- | --- |
| model of hls.js | 0.79 | 0.591 |
| model of Media3 | 0.88 | 0.498 |
| as it was | 1.23 | 0.467 |
| read 90 s ahead, and sooner | 1.22 | 0.465 |
| on a link that swings, save up to 0.5 of it until the cushion has 40 s | 0.77 | 0.497 |
| 0.8, until 40 s | 0.68 | 0.506 |
| **0.8, until 60 s** | 0.56 | 0.529 |
| all, until 60 s | 0.56 | 0.540 |

We had guessed that the cushion's limit mattered. It did not: the link was spent long before it. By `viewing_loss` the rule in bold is worse, 0.542 against 0.495.

## Ten other drives
`bench/players.sh traces`, one run in real players, with the rule in bold.

| | stalled in all, directly | through the tablet | loss, directly | through the tablet |
| --- | --- | --- | --- | --- |
| hls.js | 40.5 | 56.1 | 0.736 | 0.674 |
| Shaka | 295.4 | 52.4 | 1.297 | 0.674 |
| Media3's rules | 49.0 | 48.1 | 0.625 | 0.664 |

## Only changes that reverse
With that rule `TestStockPlayersDoNoWorseThroughTheTablet` failed: a single fall from 12 to 2 Mbps passed for a swing. A swing is now the lesser of the usual rise and the usual fall.
The tablet's logic alone, over 282 poor stretches of the first six drives by date:

| rule | stalled, s | picture lost | picture lost after one fall |
| --- | --- | --- | --- |
| no saving | 1.77 | 0.422 | 0.485 |
| any change counts | 0.71 | 0.505 | 0.636 |
| **changes that reverse** | 0.71 | 0.506 | 0.485 |
| the same, sampled within each chunk | 0.69 | 0.509 | 0.485 |
| the same as in bold, reading up to 120 s ahead | 0.71 | 0.494 | 0.485 |
| and saving until 120 s | 0.45 | 0.612 | 0.485 |

Seconds stalled in all in real players with the rule in bold, directly and then through the tablet, in one run each:

| | the last ten drives | five poor ones of those | the same five, as shipped: no saving |
| --- | --- | --- | --- |
| hls.js | 56.4, 56.4 | 55.7, 55.9 | 35.7, 88.7 |
| Shaka | 140.3, 96.4 | 138.5, 95.9 | 139.3, 108.5 |
| Media3's rules | 52.9, 48.2 | 52.8, 48.0 | 49.0, 80.6 |

On those five the loss through the tablet fell too, by 0.05 to 0.09. On the stretches above it rises, since they stall less.

**hls.js only ties, and not in every run.** Nearly all its stalls are on one road that is almost dead for two minutes. Directly it stalled there for 55 s in one run and 35 s in the other, and through the tablet for 55.

## Why that was not shipped
The same test failed again, in its one run: on the fMP4 road Shaka lost 0.947 through the tablet against 0.676, and hls.js failed too. That film has separate sound, and the model above has none.
My guess is that sound's chunks share the link, so the picture's samples of a steady rate go up and down. Next to try: sample the bytes of the whole link. The code is in journal/swing.diff.

## As shipped
The transfers of the fMP4 road show sixteen gets of sound in its first two seconds, beside the picture's. Sound now gives no sample of the swing, and a whole get of it none of the rate.

The tablet's logic alone rode all stretches of three minutes, good ones too, of four sets: the first six drives (524), the same at a quarter (447), and the 3G (468) and 4G (530) logs in UMass-LIDS/sabre.
Each cell has the seconds stalled and the whole loss. It also rode the players' test road 1,000 times, with the link frozen for 0.1 to 0.5 s about every 8 s. The last column counts the rides that would fail that test.

| rule, each on top of the last | 5G | a quarter | 3G | 4G | of 1,000 |
| --- | --- | --- | --- | --- | --- |
| as it was | 0.77, 0.146 | 1.08, 0.488 | 3.45, 0.896 | 0.01, 0.041 | 462 |
| under 8.5 s of cushion, a step up may take 0.4 of the link | 0.72, 0.139 | 0.87, 0.479 | 3.05, 0.893 | 0.01, 0.042 | 316 |
| a get is given up only if three checks in a row were slow | 0.72, 0.138 | 0.89, 0.478 | 3.05, 0.893 | 0.01, 0.041 | 8 |
| a swing doubles the cushion, and saves up to half the link | 0.45, 0.156 | 0.40, 0.506 | 2.74, 0.900 | 0.01, 0.044 | 13 |
| **0.375 for 0.4, and the next rung goes by those three checks too** | 0.48, 0.153 | 0.41, 0.504 | 2.81, 0.900 | 0.01, 0.044 | 12 |

The swing is a trade. It takes a third to a half off the 5G stalls, and adds 0.02 to 0.03 of loss, of which the other rules win back about half.

| not chosen | why |
| --- | --- |
| Saving 0.7 | A tenth fewer stalls, for 0.015 to 0.02 more loss |
| Counting changes of under 0.3 too | Frozen rides failed five times as often |
| A thin cushion of 14.5 s | Fewer stalls at the same loss, but a steady link's full picture comes only with the sixth chunk |
| 120 s ahead on every link | No fewer stalls, and a passenger who leaves wastes twice as much |

A swing that is quicker than a chunk can be averaged away. The earlier attempt's test, whose rate changed every 3 s, stalls as it did with no rule. The shipped test's changes every 6 s.

On 400 points and seed 3 the street evening lost 0.1912 against 0.1914 before, and the power cut 0.2494 against 0.2495, with cellular within 1%.

## What is left
**The aim is still missed for two players of three.** The rule was chosen before the last ten drives were ridden again. Seconds stalled in all and mean loss, in one run:

| | directly | through the tablet |
| --- | --- | --- |
| hls.js | 44.5, 0.761 | 65.0, 0.701 |
| Shaka | 140.8, 0.944 | 97.1, 0.738 |
| Media3's rules | 54.2, 0.642 | 56.3, 0.676 |

All but about 2 s of the tablet's stalls are on the road of 2020.02.13_13.03.24. It has 30 Mbps for five seconds, and then less than the smallest rung needs.
The tablet spends those seconds on the largest rung, before any swing can show. Its logic alone stalls there for 51.5 s. Why hls.js adds 12 s to that, and Shaka 43, was not traced.
