# This release beside the last, and the first

Release 5 is aa21c153, and the first working version is 2bed77a. **The gain is on links that lose packets, and in stalls.** On clean links the picture has barely moved, and a few things are worse.

## The real programs

Each entry has the method. Release 5 ran in turn with today's programs only on the worst evenings. Its small town is from earlier runs, on a quieter machine.

| viewing loss | release 5 | now | the aim |
| --- | --- | --- | --- |
| [a small town](town-gap.md#on-a-quiet-machine), rough links | 0.496 | 0.109 | 0.12 |
| clean links | 0.077 | 0.084 | 0.055 |
| [worst evenings](shipped-evenings.md#against-release-5), rough links | 0.92 | 0.53 | 0.015 over the simulator's 0.40 |
| clean links | 0.485 | 0.467 | |

By seed, release 5's worst evenings lost 0.929, 0.916 and 0.903 on rough links, and 0.541, 0.446 and 0.467 on clean ones. Its second rough one ran out of time, and was run again on another machine.
On those clean worst evenings today's programs stall more and start later than release 5's, and we don't know why. Release 5 was not run at [a thousand sites](thousand-sites.md).
The first version has no ladder, and no separate programs for sites and tablets, so it can run none of these.

## The whole city, simulated

One run each, by each release's own simulator. Nothing was tuned on the second and third cities. The short rides have a median of five minutes, and forecasts with an error of 0.9 in place of 0.6.

| loss; late; egress | release 5 | now | less loss |
| --- | --- | --- | --- |
| street evening, seed 1 | 0.084; 21.0%; 0.099 | 0.0825; 20.9%; 0.089 | 2% |
| street evening, seed 5 | 0.0806; 20.6%; 0.101 | 0.0792; 20.4%; 0.090 | 1.7% |
| short rides, seed 4 | 0.1435; 32.2%; 0.103 | 0.1414; 32.0%; 0.102 | 1.5% |

The aim was 12% on the two untuned cities. So the gain carries, and is an eighth of what was wanted. It is too small for a drill to show, and none was run for it. [What was tried](evening-room.md).
Release 5's first row is its published figure, and the short rides' second column is of b689bdcf.

| loss; stall | release 5 | now | with a last resort |
| --- | --- | --- | --- |
| unseen jam | 0.324; 0.61% | 0.322; 0.43% | 0.312; 0.001% |
| worst evening | 0.521; 2.0% | 0.513; 1.6% | 0.482; 0.009% |

The last resort costs the street evening 0.0006 of loss, and thin uplinks with NAT cost it 0.0025. Both are within their aims, of 0.001 and 0.003. The street evening loses 0.0825 before and after the last changes to [insurance](insurance.md) and [relays](far-relays.md).

The plain evening, with one rendition and ideal radios, is the only whole city that all three can run. The first and last columns were run on the same files. The middle one is release 5's published figure.

| | the first version | release 5 | now |
| --- | --- | --- | --- |
| late | 3.08% | 2.92% | 2.79% |
| stall | 0.11% | 0.11% | 0.06% |
| worst 1% of views | 33 s | | 24 s |
| start, p99 | 5.6 s | 4.3 s | 4.1 s |
| cellular load | 0.041 | 0.036 | 0.035 |
| what the origin sends | 0.47 | 0.086 | **0.103** |
| the simulator's processor time | 44 min | | 96 min |

The first version has no relays between neighbours, so its origin sends the whole origin load, and its simulator [charges less](simulator-charges.md). **This evening's egress has risen** since release 5, though the street evening's fell. We did not trace that.
