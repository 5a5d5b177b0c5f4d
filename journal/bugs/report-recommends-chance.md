# The report recommended what it had gained by chance

**Seen.** In an independent trial, the report recommended a purchase that gained 0.06 points, where its manual calls under 0.5 chance. Given one price, it called that purchase the best for its price.

**Cause.** The page took the first purchase with any gain above 0, and those with a price came first.

**Fix.** The advice is made once, in `advice.go`, for the page, the terminal and the JSON. No gain within chance counts, and a price is compared only with another.

Half a point was measured on cities of 1,000 sites. I expected a small one to scatter more. These are the points gained on Liverpool's route 14, with about 390 views, on four seeds:

| purchase | gains |
| --- | --- |
| 5 new sites | 1.23, 0.84, 1.30, 0.72 |
| 5 backhauls | 1.38, 0.75, 1.31, 1.93 |
| twice the disk | 2.26, 1.92, 2.43, 2.66 |

Their standard deviations are 0.3 to 0.5. So below 1,000 views the limit grows with the square root, and is 0.8 there. That is a rule from one line, and no test of significance.
Simulating each purchase on several sets of views would measure the scatter, at a run for each, and was not built. Two gains that both pass the limit may still be ranked by chance.
