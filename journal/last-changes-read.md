# The last changes, read by somebody who wrote none

Changes that only their authors had read were read again, and most were then run under faults. Four bugs were fixed, and two stay open.

| change | tried | found |
| --- | --- | --- |
| [Publishing from afar](publishing-from-afar.md), and healing | The five runs below | No lost title. [A broken upload passed for a bad title](bugs/broken-upload-passes-for-a-bad-title.md), and [thin links starve the votes](bugs/publishing-starves-the-votes-on-thin-links.md), which is open |
| [Places in the queue](queue-places.md) | 360,000 random requests at 60 schedulers: never over 256 in a queue, and each admitted one was there or had been withdrawn once. 90 real tablets at one site, half of release 5, with the site paused and killed: 5,971 chunks in two runs, none wrong | Nothing |
| [Starved sites](starved-sites.md), and [insurance](insurance.md) | Only read | Nothing |
| [Leaving a site](wifi.md) | A real tablet and site, with a stand-in for the supplicant. No Wi-Fi stack | [It left sound sites](bugs/tablet-leaves-a-site-with-no-idle-time.md) |
| The planner's [pictures](screens.md) | 900,000 random titles: each keeps a picture, and no rung names one that is left out. Its radios and relay copies were only read | Nothing |
| [Kept pulls](far-relays.md) | Random requests and cancellations | [One held a larger one's room](bugs/kept-pull-holds-a-larger-ones-room.md) |
| [The history's](history.md) new orders and encoding | Three real nodes upgraded in turn, with sites and a leader killed. Nine questions, as JSON and CSV, through each node, against the earlier command | The same answers, but for the present time in one |
| The return to nodes that only serve | 24 real tablets on cellular, with such a node's port dropped for 45 s. No player waited 0.7 s. 17 used it before and 17 after, against 12 and none without the change | Nothing |
| Chunks that linger, silence on lanes, a lost object beside a silent node, reads past a slow bucket, the hand-back by a node that only serves | Only read | Nothing |
| A publish before a restore's hand-back | Six more orders | [A sibling](bugs/publish-before-the-hand-back-is-purged.md), which is open |
| [The tablet's tests in virtual time](virtual-time-check.md#the-tablets-tests) | 339 planted faults | A gap in the tests. Their author's lead was a bug: [a site that failed was asked at every round trip](bugs/tablet-asks-again-at-every-round-trip.md) |

## Publishing under faults

Fifty titles of 8 MB went to three real nodes, each behind an emulated link of 80 Mbps. Every few seconds a node was killed, paused, cut off or slowed to 0.8 Mbps, or the publisher was cut off, for up to 14 s.
At the moment of a chosen acknowledgement, one node was killed and its disk erased. Once that had healed, a second was erased, and every chunk of every acknowledged title was compared with its source. The rest was then published, and all compared again with a third node down.

| round trip, loss | nodes | acknowledged at the first erasure | wrong or missing |
| --- | --- | --- | --- |
| 80 ms, 0.3% | b689bdcf | 47 | none |
| 80 ms, 0.3% | one of those, and two of release 5 | 31 | none |
| 250 ms, 0.3% | b689bdcf | 32 | none |
| 80 ms, 2% | b689bdcf | 43 | none |
| 200 ms, 1%, and a cut and a pause while it healed | with the fixes for silent nodes | 41 | none |

In the last run the command stopped twice, when a node was killed before the one before it was back. It went on when it was run again. No disk was full or slow in any.
