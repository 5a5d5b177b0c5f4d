# Publishing to nodes that are far apart

**The problem.** With 60 ms between all machines and links of 500 Mbps, publishing got 0.56 of plain TCP. The aim is 0.8. [An earlier trial](backhaul-sending.md#publishing-and-healing) had seen the three titles in hand end together.
Sending them one after another had not stopped that.

All runs are of `bench/apart.sh` on four cores of a busy machine, without loss. Shares are of the 467 Mbps that plain TCP got in that trial, which was not measured again.

## The causes

Each machine's bytes were counted twice a second, and laid beside the publisher's progress.

- **A title kept its place long after it had left the link.** One was sent in 4 s. Its slowest batch then took up to 6 s more, and its commit up to 10 s, on links that the next titles filled. So all three places were held by titles with
  nothing to send, and the link idled for 3 to 4 s while the next were claimed and read.
- **The first 18 batches all went to one node,** since no probe had been answered yet. That node must send each twice, so the first 13 s ran at about two thirds of the rate.

## What was chosen

A title makes room for the next once its last batch is under way. Up to twelve are in hand, of which three are still to be sent. A client's first uploads wait for the probes, for up to 0.75 s. A silent node costs that once.

| Mbps, eight titles of 240 MB, in turn | before | after | the medians' shares |
| --- | --- | --- | --- |
| CUBIC | 271, 263, 259 | 330, 338, 313 | 0.56 to **0.71** |
| BBR, beside tests of the lowest priority | 272, 306, 268 | 289, 309, 326 | 0.58 to **0.66** |

The two changes were not run apart. Healing is untouched, and got 0.91 in one run.

## What failed

Single runs of six titles with CUBIC, before a title made room. Each had a fixed wait of 0.3 s for the probes, which proved too short. The last three ran beside other trials.

| tried | Mbps |
| --- | --- |
| 9 batches at once, for 18 | 288 |
| 12 batches of 6 MB | 271 |
| 24 batches of 10 MB, five titles in hand, and one read at a time | 278 |
| one read at a time, and no window of `link` below 400 kB | 287 |

I first blamed the number of batches, and then `link`'s window. Among many connections in one queue, some do shrink to 3 Mbps, and take seconds to grow when the link is free. A floor left the titles ending together all the same.

## What is left

**The aim is missed.** Of a run's 45 s, 3 pass before the first byte, and 4 after the link's last full second. Between them it gets about 0.87: each node must take in every byte, so a moment in which one is short is never made up.
That would give about 0.8 for a release of 5 GB, which was not run. To get more, a node would have to pass a batch on while it still comes, over one connection to each peer.

## A second look

Smaller batches looked like a cure: with six titles at 500 Mbps, single runs gave 235 Mbps as it is, 254 with 15 batches of 6 MB, 271 with 9 of those, and 262 with 18 of 3 MB. But three cores were too few, and the order followed
how late the emulator was: with 24%, 17%, 2% and 12% of its packets. So the rest ran at 250 Mbps with four titles, where it kept up. None gained, and nothing was changed.

| single runs | Mbps |
| --- | --- |
| as it is | 163, 164 |
| no dips, and no window below 200 kB | 159 |
| 9 batches of 6 MB; and with that floor | 157, 157; 149 |
| 12 batches of 3 MB, with a floor of 100 kB | 151 |
| CUBIC alone, with no lanes | 166 |
| the same with no window to speak of, and 12 batches of 6 MB | 154 |

So `link` is not the cause. Each machine's bytes, counted once a second, show that one or two of the three nodes' links are full at any time, and seldom all. A batch goes to one node whole, and then on to two, so what each takes in comes in lumps.
Before the first byte pass 3.5 s, of which 2.5 are the round trips of look-ups and claims, and 4 to 6 s after the publisher's link has emptied.

One more thing showed. The publisher sent 1.19 GB for 0.96, and 0.98 with CUBIC alone and no lanes. Many links in one queue of 50 ms overflow it, probably take those losses for stray ones, and go over to BBR.
That cost no time here, since packets were mostly dropped before they had used a link, but it would be hard on other traffic in the same queue.

At ec5458b7, three runs of six titles at 500 Mbps got 0.64, 0.64 and 0.65 of plain TCP, and healing 0.83, 0.88 and 0.91. They had three cores, and the emulator was late with 5 to 6% of its packets.
Six titles spread the start and the end over less than eight did, so this is no sign of a fall.
