# A monthly allowance of cellular

**Problem.** The budget works by a price, and a view that is out of range for 30 s ignores that. It could not even learn it, since prices come through access points. So
the roads that cost most were outside it, and the only hard limit, a cap on each tablet, stops films.

| question | options | chosen, and why |
| --- | --- | --- |
| what tablets are told | the price; a share of the bytes for each tablet; a largest rung | the largest rung. A price moves all views at once at each step of the ladder. A share for each tablet strands bytes on the lines that have coverage. A halving costs the same picture in any rung, and saves most in the largest |
| a ration between two rungs | alternate chunks; a draw for each tablet | the draw, since each step within a view is a loss |
| how they learn it | in guides; over cellular | over cellular, from the outlook that any node has in memory. Whoever needs it has that link. A 04da27c tablet doesn't ask, and its bytes count |
| what is counted | what access points hear; tablets' reports | the reports, which also come over cellular, and count once |
| pacing | by the debt against an even pace; by a forecast of demand | a forecast. The debt alone would give each evening, when most ride, the smallest picture. Only the forecast was built |

The ration is the logarithm of demand over what the rest of the month can afford. In a model month with rush hours and weekends it ends at 0.987 to 1.007 of the allowance,
also when demand doubles on day 20, or falls by three tenths on day 15.

**What failed.** That forecast assumes that a halving halves the bytes. On a street city of 300 points without its eastern half (seed 7), cellular is full and pictures are
small already: the smallest rung throughout still spends 44%. Given half, it ended at 1.085 of it. Adding a halving for each day's worth of overrun gave 1.028, and took the
model's doubling from 1.020 to 1.007.

**A miss.** On seed 1 of that city the smallest rung throughout spends 51.5%, so half can't be kept without stopping films. It ended at 1.15, where 1.03 was the least possible. The ration
takes some days to learn that it must go all the way, and nothing can then be won back. Given three quarters it ended at 1.002. [The two real cities](../docs/performance/import.md#the-allowance) end within 0.6%.

The simulator's hour stands for the month, so its delays of a minute or two weigh as a day does. No month has been simulated at full length.

**On real processes.** Eight tablets played with every radio off, spending about 100 MB a minute. Given an allowance that was spent already, they fell to the smallest rung and 12 MB a minute.
The origin was killed and restarted, and kept the count. The players played 3,616 s and stalled for none. One run.

**What is left.** No alert fires when the allowance is spent. The leader could start nearer the right ration from the rungs that tablets report. A billing month that begins on
another day can't be set.

## The rule as it stands

The **allowance** is what all tablets together may spend in each calendar month, by UTC. The leader counts their reports, and sets a **ration**: how many times the largest picture
that cellular may bring is halved, so that the last week's demand would just use what is left. Tablets ask for it once a minute while they use cellular, so it holds on roads with no coverage.

## Half of an hour's spending

`roadside sim --cellular-allowance` with half of the `cellular_bytes` that an hour spends without one. Seed 1, with a ladder of four halves:

| city | without | spent, over the allowance | stalled, without and with | viewing loss |
| --- | --- | --- | --- | --- |
| Porto Alegre, 1,000 sites | 158 GB | 0.997 | 0, 0 | 0.011, 0.029 |
| São Paulo, 1,000 sites | 396 GB | 0.994 | 0, 0 | 0.020, 0.101 |
| a street evening of 300 points, less its eastern half | 422 GB | 1.15 | 3.1%, 0.02% | 0.588, 0.594 |
