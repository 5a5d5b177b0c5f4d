# Why admissions break, and verdicts come late

[The largest drill](worst-evening.md#the-second-12000) broke "a prompt no" 3,315 times, and 3.7% of its admissions. That was put down to starved machines, and not shown.

## Method

Small worst evenings ran on ten cores that other work also used. Twice a second, a sampler read from `/proc` how long each thread of each process had waited for a core.
Each broken request in the histories was then set beside that, the scenario's events, and the pauses that I made with SIGSTOP. A process's *wait* below adds up that of its worst thread in each sample, so it errs upward.

| run | points | what was done | sites' wait for each second run | violations | broken admissions |
| --- | --- | --- | --- | --- | --- |
| A | 100 | nothing | 22 s | 0 | 0.53% |
| B | 100 | nothing, with the fixes below | 11 s | 1 | 0.90% |
| C | 100 | no release, and each withdrawal logs its place in the code | 7 s | 0 | 0.35% |
| D | 60 | 197 pauses of sites, for 2 to 8 s | 25 s | 0 | 9.4% |
| E | 30 | 30 pauses of the vehicles' process, for 0.3 to 3 s | 3 s | 18 | 24% |
| F | 60 | 41 such pauses, beside G | 75 s | 1,275 | 42% |
| G | 300 | far too many for the cores, and stopped after 200 s | 96 s | 27,310 | 49% |

A, D and F ran before the fixes. G was counted by my own script, since a drill that is stopped can't be judged. Another run like E was lost after 30 s, to a hang-up from my shell.
In A to F no chunk was wrong, no other promise broke, and the referee refused no row.

## Violations

| kind | where | cause |
| --- | --- | --- |
| A tablet waited over 1.25 s: for any word, for a verdict, past a deadline, or before it fell back | E, F, G | The tablet's own process stood still. All 18 of E span a pause. In F and G, all but 8 of 28,584 span a pause, or a wait of that process that covers all beyond the allowed second. Those 8 lack under 0.2 s |
| Over 1% of verdicts took over 0.35 s. This counts once | B, F | Starved sites. B had 1,116 such verdicts, nine tenths in its first 20 s. Their sites had waited at least 0.84 s of the last 1.5, and 1.42 at the median. For prompt verdicts that median was 0.10 |

**A site that stands still causes no long wait.** In D, tablets gave 2,552 admitted requests up at paused sites, each after 0.79 to 0.87 s of silence. None waited over 0.91 s for a verdict.
In none of 5,255 fallbacks had the player been waiting with no request under way. `TestTabletsGiveUpPausedSitesAndFallBack` repeats that in a town, and fails with a patience of 1.5 s.

A drill has all of a machine's tablets in one process, so one stall of it is a violation for each that is waiting. No tablet can mend that: it can't act while it has no processor.

## Broken admissions

| kind | A | C | cause |
| --- | --- | --- | --- |
| Given up as the site lost power | 153 | 171 | The cut. Each was known after 0.85 s of silence, at the median 52 s before its deadline in A |
| Given up at a site with power | 71 | 0 | Two starved sites, in one second. Each had waited over 1 s of the last 1.5 |
| Withdrawn as `radio-busy` or `backhaul-busy` | 155 | 86 | In C, the log has 75 that made way for another view's floor, and 11 that the radio could no longer bring in time. Nine tenths came in the first 100 s, when all views start |
| Served late | 11 | 9 | By under 0.3 s. A request that is nearly through is left to end |
| Withdrawn as `not-held` | 1 | 0 | Just after a switch, 20 ms after its admission, like [a copy that is being collected](bugs/collected-copy-is-refused-as-not-held.md) |
| Withdrawn as `radio-busy`, from a tablet that stood still | | | The site takes it for gone after 850 ms, as it should. E had 3,746 at its pauses, and C, with none, 54 of that verdict in all |
| Withdrawn as `no-backhaul` | 0 | 0 | Only in starved or paused stretches: 14 in B's first 20 s, and 9 in D. I did not trace which end had timed out |

So the cut alone breaks 0.21 to 0.23% of so short a run, and the floors add 0.1%. The aim of 0.3% is missed even with no starving, and in the simulator: `TestKnownIssueTheWorstEveningBreaksManyAdmissions`.
Meeting it would take refusing a view's start in favour of another's better picture, or promising less far ahead. I did neither.

## The product's part

- [A site's pings waited for the review of its share](bugs/join-waits-for-a-review.md). These drills' shares are too small to show it.
- [A relay waited 2 s for a silent origin node](bugs/unlearnt-track-waits-for-a-silent-node.md).
- [A collected copy was refused](bugs/collected-copy-is-refused-as-not-held.md).
- [A piece was timed after its contact](bugs/piece-timed-after-its-contact.md).

## The drill loses more than the simulator

| `viewing_loss` at 100 points | drill | simulator |
| --- | --- | --- |
| the worst evening (A, B) | 0.170, 0.172 | 0.151 |
| the same, with every title live from the start (C) | 0.148 | 0.147 |

B and C ran side by side, though B was starved at its start. So the gap seems to come with the release, as it did on a quiet machine. I had two guesses, and neither held.

- The simulator takes 60 s for a plan, where the drill's release was active after 7. With 5 s it lost 0.155. At 700 points it lost 0.464, for 0.465.
- The drill's origin might plan worse. But 38% of the chunks played in A had a full-size copy, against 36% in the simulator.

The loss is spread over old and new titles, and over young and old views. The next thing to try is how real fills share a backhaul with pulls.

## Three small evenings

The worst evening of 100 points and 500 vehicles ran three times at 8974fef3, on four cores of its own and with its files in memory. It took 1.8 of them. The machine's other cores were overloaded meanwhile.

| run | violations | `broken_admissions` | `viewing_loss` | late |
| --- | --- | --- | --- | --- |
| 1 | 0 | 0.51% | 0.271 | 42.1% |
| 2 | 0 | 0.48% | 0.271 | 41.9% |
| 3 | 0 | 0.45% | 0.270 | 42.0% |

## Not shown

The records of the 12,000 are gone, so nothing here says why one machine with vehicles stood still while its host withheld only 4%.
These runs say that it was that process, and not its sites. It writes its histories to the disk under the tablets' locks, and has a heap of 4 GB.
