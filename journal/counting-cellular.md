# Counting the fleet's cellular

## The problem

The origin counted 0 of 60 MB after orderly stops of a tablet, and again after the restart of a cut-off site. The count was a sum of passengers' reports, which three machines in turn keep only in memory.
Viewing time already had what was lacking: its maker keeps it until the origin has saved it, and a repeat changes nothing.

## Options

Only the last was built. The others were ruled out by reading.

| option | why not |
| --- | --- |
| Send a report at a stop, and have a cut-off site refuse reports | It mends the two cases, and no kill, election or month's end |
| Report each tablet's total for the month, and keep the highest | It needs a lasting name for each tablet, which copied spools and shared credentials don't give |
| A new field of bytes in viewing's statements | An access point of the release before decodes and encodes a claim. It would drop the field, and the receipt would settle bytes that nobody counted |
| Entries of bytes in viewing's meter and file | Such an access point would refuse the viewing with them, and each chunk would wait behind the writes of cellular |
| A book among viewing's totals | A leader of the release before would export bytes as seconds, and the ration needs the count in etcd anyway |
| **A second meter of the same kind, whose entries have bytes and no title** | Chosen. Older programs refuse such an entry, so it waits in the spool |

The bytes are added to the allowance's record in the transaction that names the meters' marks.

Reports still carry bytes, for the passengers' figures, under a new number. A flag for "claimed already" was the first idea, but an older access point would strip it, and the bytes would count twice.
The old number counted until those tablets were gone, and is now ignored. How much a tablet may claim is in [the bounds on counts](bounds-on-counts.md#cellular).

## When to send and save

A claim over cellular is itself cellular, so "until nothing is left" never ends. Under 100 kB therefore wait for an access point, the next start or an hour.

Viewing is claimed every five minutes and saved every four, which is too slow for a ration at a small allowance. Both ends therefore go early, at most every 30 s, once fresh bytes add over 1% to the month.
In a city that holds only for about a month's first hour at the leader.

## On real processes

Three nodes, a site and three tablets ran across a month's end, on clocks that were all moved alike. In each of 14 or 15 rounds every tablet played a film, and one was stopped or killed.
In most rounds the leader was also stopped or killed, or the site killed or frozen. In the third run, the nodes and the site were of the release before until the end.

| run | bytes in the old month | in the new | seconds in each |
| --- | --- | --- | --- |
| 1 | 32,375,694 | 42,202,524 | 216 and 288 |
| 2 | 26,058,305 | 46,418,043 | 216 and 324 |
| 3 | 33,774,430 | 35,881,655 | 252 and 252 |

The origin's figures equal the tablets' own to the byte and the second. At first they were up to 1,000 bytes apart, for two reasons. A `Date` is up to a second behind, so the cap's month turned before the claims' did.
And the cap's file was written after the meter's, with the bytes that had come in between. Clocks that agree now turn both by one reading (`TestTheCapAndTheClaimsBeginAMonthTogether`), and the two writes begin together.

Later runs had 20 to 29 rounds, and compared more. Viewing was exact in all. Two in which tablets were only stopped had each month's bytes exact too.
Where tablets were killed, the origin had 210 to 2,639 bytes more than their files of the cap, of about 100 MB, in eight runs. Those bytes were really spent: a claim may go before the save, and a ping of 105 bytes often falls between the two files' readings.
Three of those runs read each tablet's own count just before its kill. At least 19,961 bytes had been spent and not yet saved, and at most 1,633 of them had reached the origin. We first left it so, and then [made them equal](bugs/cellular-is-claimed-before-it-is-saved.md).

## Costs

| cost | size |
| --- | --- |
| Claims at the leader | One more every five minutes for a tablet that spends anything, and up to one in 30 s early in its month |
| Marks | Each start makes two meters, so the 262,144 marks of ended ones last half as long |
| Writes at a tablet | Three small files every 10 s while it spends and before a claim, or up to three each second during a download. No chunk waits for them |
| Each read of a metered connection | 130 to 138 ns, against 69 to 70 before, in two alternating runs of a benchmark |
| Formats | `*.spent` and its twin in the spool, key 4 of an entry, and a report's figure 15. An older leader's five-minute figures lack the cellular of upgraded tablets |

## What is left

A kill loses a tablet's last second, and under 1 MB before that. Saving ahead, as the cap does, would count bytes that were never spent.
