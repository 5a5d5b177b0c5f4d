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
`bench/players.sh traces`, one run in real players, with the rule in bold. The shipped rule was not run on these.

| | stalled in all, directly | through the tablet | loss, directly | through the tablet |
| --- | --- | --- | --- | --- |
| hls.js | 40.5 | 56.1 | 0.736 | 0.674 |
| Shaka | 295.4 | 52.4 | 1.297 | 0.674 |
| Media3's rules | 49.0 | 48.1 | 0.625 | 0.664 |

## Why it is not shipped
With it, `TestStockPlayersDoNoWorseThroughTheTablet` failed: after one fall from 12 to 2 Mbps, hls.js lost 1.01 against 0.87 directly. A single fall seems to pass for a swing. Counting only changes that reverse may cure that.
The code is in journal/swing.diff.

Even with it hls.js misses the aim, on one road that is nearly dead for two minutes: 55.3 s against 39.1. No other road stalled for over 0.2 s through the tablet.
