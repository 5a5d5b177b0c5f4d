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

## Why it is not shipped
The same test failed again, in its one run: on the fMP4 road Shaka lost 0.947 through the tablet against 0.676, and hls.js failed too. That film has separate sound, and the model above has none.
My guess is that sound's chunks share the link, so the picture's samples of a steady rate go up and down. Next to try: sample the bytes of the whole link. The code is in journal/swing.diff.
