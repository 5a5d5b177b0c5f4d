# The worst evening, on real processes

## The question for more machines
One machine of 32 cores carries the worst evening for 1,000 access points and 5,000 vehicles: they take 10 to 17 cores and 60 GB. So 2,000 don't fit in its memory.
What it can't show is what grows with the fleet: whether the origin carries the streams, guides and cellular of thousands of real sites and their vehicles through a cut and the leader's death,
and whether repair then keeps pace with the simulator's. The smallest answer is 3,000 points on 26 machines of 8 cores, each under half busy. If that holds, 12,000 follow.

The 3,000 held, and left this: its three origin nodes were a third busy and had 10,000 connections each, of the 12,500 that those machines allow a process.
Do nodes that only serve carry four times that, and does the leader keep up with 12,000 real sites? At 200 sites or 2,300 vehicles a machine, that takes 104, and one to judge.

The first 12,000 left its violations unexplained: were they the product's, or those of crowded and starved machines? Two drills need a machine that does nothing else,
so one of 32 cores answers first: the street rush on 1,000 processes, and the shipped programs unscaled on a quarter of a core each. It also takes the 48,000 agents, which need over half of it. The 12,000 then run again on the final code, with fewer sites to a machine.

## The runs
Each is the drill's figure and then the simulator's. [The manual](../docs/performance/drills.md#the-worst-evening) has the command and the larger two.

| points | `viewing_loss` | late | violations | broken admissions | core-hours borrowed |
| --- | --- | --- | --- | --- | --- |
| 1,000, on one machine | 0.462, 0.441 | 66.6%, 67.3% | 1,610 | 1.3%, 0.3% | |
| 3,000 | 0.628, 0.611 | 73.3%, 73.4% | 0 | 1.4%, 0.4% | 56 |
| 12,000 | 0.712, 0.695 | 72.4%, 72.2% | 7,788 | 2.9%, 0.4% | 370, a third of it for two starts that failed |

So the simulator is right about viewers, at the whole city's size too. The drill's promptness goes by its machines.

- At 1,000, all but seven of the long silences fell in two seconds, in which the host withheld a fifth of the machine.
- At 12,000, three machines with vehicles had 4,881 of about 4,900. Their hosts withheld 12% and 23% of two of them over the run. On the third, a passenger of the drill's own was in a loop.
- Given-up requests are nine tenths of the broken admissions. At 12,000 they went on all through the run, most at a few crowded sites, each of which shared 8 cores with 199 others. That it is the sharing is my reading, and is not shown.
- The cut itself breaks what its sites had admitted: 0.27% of all at 1,000. The first 100 s, in which every view starts at once, break 0.37%. So a run this short can't reach 0.3%.

## What they found
| finding | done |
| --- | --- |
| For each lost node, the drill sent every process the list of all lost ones, and all outages | Each is sent once |
| At 3,000, crowded sites fell silent whenever a new track table came. Patching it and listing a share took the processor without a rest | They rest, as opening a table did. The router's benchmark in a release then went from 114 to 118 Mbps to 141 to 145 |
| Five origin nodes can't hold the city's connections on those machines | [Nodes that only serve](serving-nodes.md) |
| 60 machines that stock their sites through the origin had fetched a tenth after 40 s | Each makes the chunks itself, and all are stocked in 50 s |
| After a round of early repair that left 14 MB, a release's link went first, and those copies waited two minutes | A repair is not due until the fleet has been quiet for 4 s, and a link was. It now waits too. A test with a new site shows that. The log doesn't say which change it was in the drill |
| A chunk that came just as its view was cut short was asked for again, some 59 million times | The passenger leaves |
| The referee refused a few pulls that ended after their source's power, and offers from after the first machine's end | Bytes are timed as they come, and those offers are left out |
| Judging read every history twice, on one core | Once, and decoded ahead |

## What is left
- **A placement can be superseded many times over.** Each round needs a new answer from every site, which takes 3 to 5 s at 12,000. With a site failing every 1.5 s it took 16 rounds and 85 s. During the cut it took 13 and 70 s, and the cut's own repair was pending 14 s after the last loss.
  Readiness for an unchanged share could carry over, but [that was once a bug](bug-superseding-activates-on-old-reports.md).
- **Starts after the cut.** Their p99 passes 30 s in the drill and the simulator alike. I have not traced it. The dark district's cellular is the suspect.
- The drill's tablets buy more of the smallest rung than the simulator's in the first three minutes. After that the two agree, until the cut.
- The referee refuses five rows at 12,000: three pieces outside their contacts, and two pulls from a site that had no offer of the chunk. The one of those that it shows is from 20 s after the run, when offers are no longer logged.
- Would 120 sites a machine, in place of 200, end the given-up requests?
