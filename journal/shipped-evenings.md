# Worst evenings on the shipped programs

**The problem.** No run had had 3 MB chunks, rough links and failures together. The aims were three worst evenings with no violation, which lose at most 0.015 more than the simulator, and 0.04 more than on clean links.
The first is met, after three fixes. The other two are missed. [The figures](../docs/performance/drills.md#worst-evenings-with-3-mb-chunks) are in the manual.

## What the first runs found

| fault | how it showed | what its fix gained by itself |
| --- | --- | --- |
| [A pull yielded to a first chunk without end](bugs/pull-yields-to-an-opening-without-end.md) | The simulator never ended on some small towns | That town ends |
| [A chunk that a neighbour still read stopped all relays](bugs/lingering-chunk-stops-all-relays.md) | 60 of 5,840 verdicts were slow, which is a violation. Two busy backhauls idled for up to 50 s | 29 of 6,137 in the same town. The loss stayed at 0.370, in one run each |
| [A tablet waited too long behind a lost packet](bugs/tablet-waits-too-long-behind-a-lost-packet.md) | "Waited 1.36 s without word", on overloaded cores | Shown by its test. One wait of 1.29 s came after it, on a machine whose host withheld 41% |

I had expected the second to be much of the gap to the simulator, and that pair of runs does not show it. In the final runs 0.2 to 0.4% of verdicts were slow, and 1% may be.

## Against release 5

Release 5 is aa21c153. Its three programs ran under today's drill, by `--programs`, in turn with today's. Neither had a last resort. These are the final runs, by seed.

| | release 5, clean | now, clean | release 5, rough | now, rough |
| --- | --- | --- | --- | --- |
| stall, % | 0.14, 0.08, 0.09 | 0.29, 0.18, 0.09 | 0.11, 0.10, 0.05 | 0.40, 0.16, 0.13 |
| median start, s | 1.20, 1.23, 1.10 | 1.44, 1.46, 1.20 | 1.10, 1.04, 0.99 | 1.58, 1.39, 1.03 |
| cellular load | 0.112, 0.105, 0.217 | 0.129, 0.127, 0.236 | 0.133, 0.116, 0.175 | 0.139, 0.132, 0.269 |
| broken admissions, % | 3.0, 3.7, 4.8 | 4.4, 3.4, 5.5 | 8.2, 7.6, 10.9 | 5.4, 7.2, 10.2 |
| verdicts over 0.35 s, % | 0.04, 0.10, 0.07 | 0.38, 0.27, 0.16 | 0.45, 0.28, 0.39 | 0.25, 0.28, 0.24 |

Release 5's second rough run was cut off at 480 s, since its set-up is slow. The figures are from running it again by itself, on seven cores of another machine. On rough links the loss has fallen from 0.92 to 0.53. **On clean links it has barely moved, and stalls, starts and slow verdicts are worse.** I did not trace why.
Today's pairs took 1.3 times the processor time, the emulator's included. On rough links their radios carried three to four times the bytes.

The first working version, 2bed77a, can't run this: it has no ladder, and no separate programs for sites and tablets. [Its only comparison](earlier-drills.md#against-v010) is an early one with small chunks.

## Where the gap is

One worst evening of 16 sites and 48 vehicles, before the fixes, set row by row beside the simulator's log. One run each, with under 0.1% of the packets late.

| | simulated | clean | rough |
| --- | --- | --- | --- |
| viewing loss | 0.29 to 0.30 | 0.372 | 0.417 |
| what the eight busiest backhauls carried, Mbps | 19 | 16.4 to 18.1 | 15.8 to 18.0 |
| a relayed chunk on the radio, Mbps | 55 | 45 | 25 |
| a placed one | 51 | 34 | 29 |
| mean rung of a view's first three chunks, from 0 for the largest | 1.3, 1.1, 1.0 | 1.8, 1.6, 1.2 | 2.1, 1.7, 1.4 |
| and from its 13th on | 0.55 | 0.68 | 0.79 |
| steps between rungs, for each chunk | 0.15 to 0.17 | 0.22 | 0.23 |
| pulled for views that had ended, MB of about 5,000 | 3 | 113 | 114 |

I then gave the simulator each difference alone, on three such towns.

| the simulator with | adds to the loss |
| --- | --- |
| radios of half the rate | 0.044 to 0.086 |
| backhauls of 18 Mbps for 20 | 0.009 to 0.027 |
| 1.5 s to start, for 2 | 0 to 0.009 |
| a radio's round trip of 32 ms | 0 to 0.008 |
| all four, with 1.7 s | 0.059 to 0.099 |

So **the radio is the largest part**, though it is far from full. A relayed chunk has a short turn on a connection that has been idle, and I take that to be mostly TCP's start. A site then promises only 0.6 of what it measures: 22 Mbps at the median.
A first chunk must cross both links in turn within 1.7 s, so it comes in a small rung, and the view pays again for each step up. These causes explain 0.06 to 0.10, of a gap of 0.13 on rough links. The rest was not traced.

The town's disks of 0.15 GB add to it. They keep about 13 MB free, where the planner wants 32 chunks, and a site's fills can take all of that for a minute. It then refuses relays as `no-room`. Larger disks take too long to fill, at 20 Mbps.

## What failed: six small changes

[Each was a switch](shipped-evenings-trials.diff). Nine towns ran at once on 32 cores, before the last two fixes. That was too many: 1.2% of the packets were late, and all but one had violations. Each figure is one run, and I would not believe a difference under 0.02.

| rough links | loss | broken admissions | a first chunk's rung |
| --- | --- | --- | --- |
| as it is; on clean links | 0.404; 0.352 | 4.5%; 4.2% | 2.27; 1.53 |
| a turn's start is left out of samples by the present round trip | 0.420 | 4.5% | 2.09 |
| 0.4 of the doubt about the radio | 0.400 | 5.8% | 1.93 |
| eight lanes from a tablet's first turn | 0.412 | 5.1% | 2.28 |
| BBR from the start on backhauls and cellular, with a queue of 70 ms | 0.418 | 4.4% | 2.19 |
| a third of the doubt about the backhaul | 0.411 | 6.0% | 2.27 |
| waiting pulls get nothing beside one that is nearly due | 0.427 | 4.9% | 2.23 |
| all together | 0.380 | 5.0% | 1.72 |

None is in. The first and the sixth were [the likeliest guesses](town-gap.md#what-to-try-next). Only less doubt helps first chunks much, and it breaks more promises.
The next design to try sends a relayed chunk on while it is still being pulled, which would hide the radio's start behind the backhaul. That needs pieces that can be verified before the whole has come.

## Why only 16 sites

A town of 16 sites and 96 vehicles takes 4 to 5 cores and 22 GB, so 32 cores should carry about 60 sites at half load. Two tries with 72 and 80 sites in all failed: the virtual machine's host withheld 40% of the processor time.
They lost 0.8 to 1.5, with 9 to 17% of their packets late and up to nine violations, and one drill ended with no result. They say nothing of the programs. Two towns of 16 at once, one on each kind of link, kept up.
