# A vehicle's disk: 2 TB of stock, filled in a depot

## The problem

Twenty seats play 120 Mbps, and a site's backhaul brings 20. So a bus lives on what it carries. The stock was made for tablets of 128 GB, and on a box of 2 TB:

| | how it showed |
| --- | --- |
| The list ended at three sites' disks, 600 GB | A box stopped at exactly 299 chunks in three runs beside a site of 0.3 GB. I first read that as half the link's rate |
| A start listed the folder, with a map entry and a guarded call for each file | 22 s until the page answered, and 145 MB of heap, with 672,000 files on a cold disk |
| Each stocked chunk that a view had used was remembered until no view played | By reading. A bus always has one that plays |
| A disk smaller than `--tablet-gb` stopped all filling | By reading. A better chunk could then never replace a worse one |
| Two requests were open, and a site pulled two chunks for all stocks | 0.73 of a gigabit |
| Each chunk waited for the origin's word | A known issue |

## What each change gains

One run each, unless more are given.

| change | before | after |
| --- | --- | --- |
| The folder is listed behind the start, in 8 parts at once | page after 22.3 s | 1.1 s, and the stock after 6.5 s. The listing alone takes 1.7 s warm, and 4.8 and 7.5 s cold |
| Sizes in blocks of 32, and names read 256 at a time | 145 MB of anonymous memory | 22 MB, of which the stock has 5.5. Following a new list holds its lock for 50 to 120 ms |
| The pass, alone | 0.73 of the radio | 0.69: nothing, on a backhaul with no delay. In virtual time a chunk no longer takes the backhaul's 300 ms |
| A site's line and pulls grow with its links, with a tablet of release 5 | | 0.73 |
| That, and up to eight open requests while each ends within 0.3 s | | 0.95, 0.97, 0.96. One earlier run, beside a build on the same cores, gave 0.72 |

The rates are of `bench/depot.sh`, with a gigabit on both links and a tenth of the films at the site. Where the site has all, it was 0.88 and is 0.99. Eight boxes got 0.99 before and after.

## The views' room

The 2 GB that suit one passenger leave each of twenty two minutes. Porto Alegre's T9, with 256 GB, seed 1:

| for views | 2 GB | 4 | **8** | 12 | 16 | 40 |
| --- | --- | --- | --- | --- | --- | --- |
| loss | 0.472 | 0.327 | **0.322** | 0.327 | 0.331 | 0.341 |
| stall, % | 0.92 | 0.04 | **0.04** | 0.04 | 0.04 | 0.04 |

8 GB is the same for forty seats as 4 is for twenty. The daemon is not told how many seats it has, so the rule is only whether it serves passengers, and the simulator's is whether a vehicle has several.

## The list

With a track of sound for each title, ranking by worth for each byte puts all the sound first: 8.8 million chunks of 64 kB, before most pictures. That was worked out, and the simulator has no sound.
So a chunk is ranked as if it had at least half the usual size. Such a catalogue's 2 TB are then 1.94 million chunks, in a list of 650 kB.
Tablets of release 5 refuse a list of over 2^20 chunks, and would have kept their last one, with its ended titles. The runs beyond that are therefore under a key that they ignore.

## A pass for the stock

A yes that lasts is what [an earlier bug](bugs/cleared-connection-outlasts-a-closing.md) forbids, and a pass for each title needs names that the list lacks. But the look-up of the list is a signed answer already,
and the list has only open titles. So it clears its own connection for them. The leader may name a list that is some seconds old, so the site also asks its list of what is withheld, for which each track now names its version's first.
A tablet makes that look-up at a site once that has sent it a chunk. A site with no idle time costs the origin nothing, and one with some costs it one look-up in place of a question for each chunk.

## Not built

| option | why not |
| --- | --- |
| A folder for each track, with the size in each file's name | A start would need no `stat`. But it needs a migration, a return to release 5 would strand the files, and no view waits for the listing any more |
| A saved index | A bus loses power daily, so it would have to be checked against the folder all the same |
| A list as long as the largest stock that has reported | A box in a depot has no views to report by |
| Even shares for a depot's boxes | Of 570 chunks, eight boxes got 13 to 136. The radio goes to the quickest, as on the street. It matters only where a night is too short for all |

## Seats in the simulator

A vehicle has one trip, one name at a site and one modem, which its open gets share evenly. A seat acts only at its own times, or when the vehicle joins or leaves, so twenty don't all plan on the news of each.
Three towns without seats gave the same JSON before and after, with our tablet and with `greedy`.
At first a look-up took none of the modem from the other seats' gets. The towns' logs passed the referee, and the bus line's did not: twenty seats began at once on a fiftieth of a signal.
