# A release in steps

## The problem
A chain dealt titles evenly into links, and a link was as large as the room allowed. A fifth of the catalogue leaves with a street release, so on 400 points
the room was so large that the whole release was one link: nothing was active for 5.9 hours. Its rest was a chain an hour, each of which waited for the busiest sites and then
let them off. 42 of that night's 51 placements were small repairs. Yet in order of value, 13% of the bytes bring 57% of the gain.

The roofline is the idle backhaul, about 2.1 MB/s a site at night. Ninety minutes bring 11 GB of the 75 that a site wants.

## The designs
| way | verdict |
| --- | --- |
| Order a chain's batches by value | Not built. A title moves wholly, so its first copy comes with its ten-thousandth. And a chain can't be left halfway, so it still blocks everything else |
| Let a chain's titles rise after they have moved | Not built. It needs a table that older sites refuse |
| Store the goal as a second placement | Not built. Older origin nodes would sweep it away, and backups would lack it |
| **Plan each step from the active placement alone**, with a byte for each track that says how far it has yet to rise | Kept. Every step is a whole plan, so a publish, a repair or a rollback can follow any. The byte is a chain's `Batch`, which older programs ignore outside one |

Chains are still there for plans that change cut-offs or bands, since a copy then changes hands, and for stored ones. Small catalogues use them for releases too, as
[thin lanes](levels-only.md#where-it-is-worse) suit kept cut-offs badly. The second price, the rest's wait for quiet hours and its test of gain are gone from a release.

## What each change gained
One simulated street night each, with seed 2 on 400 points unless it says otherwise. The miss is 68.2% before, and 44.6% from nothing.

| change | effect |
| --- | --- |
| Steps, budgets and filling ahead by margin | a miss of 57.3% after 83 minutes, and 14.8% of the backhaul idle |
| First copies don't spend the origin allowance | the same miss 7 minutes sooner. Sites in credit went from 2 in 10 to 8 in 10 |
| Pressed sites get nearly the usual budget | 56.1% after 83 minutes, and 52.4% for 53.7% at the seventh step |
| Seed 1: filling ahead turns to the origin after 10 s, as required fill does | 11.5% idle |
| Seed 1: after 2 s | about 6% while sites want copies, and 11.3% with the last two hours, in which up to half have all theirs. The origin's part goes from 30% to 35% |
| Seed 1: pressing in the rest too | the next evening loses 0.082 for 0.084, and the night 0.0048 to 0.0053 for 0.0046. Those builds differ in more than this |

## Wrong at first
- **I expected room to be the limit**, as in a chain. No site ever lacked it. Idle sites had caught up with their feeds, since the busiest head every ranking.
- **Budgets by idle backhaul alone** left 3% of the sites 20 to 45 GB short, and those are the ones that most journeys pass.
- **A discount can't hold back a lifeline**, whose cut-off is 1. The whole city's first step had 44% of its bytes given up, and gaps took most of the processor. Such tracks now wait at level 0 for their turn.
- **Only filling ahead, with a one-minute step to activate it,** gave up 12 to 23% of each step, and then took up to nine rounds of early repair. A pending step gives up 1%, since only it
  can press, and it names the very bytes. So a step is pending for all its time, unless repair displaces it.
- **A round of the bulk between all steps** took a fifth of their bytes and up to all of their time, for one lost site. In a release it is now only for a cut.
- **The step that had all the remaining time was called the last.** The fault simulation showed one that the disks' room made short, which ended the release at a quarter of its deadline. That is now decided on activation.

## What a small change costs
| part | how |
| --- | --- |
| comparing shares | A `Diff` goes band by band, has each cut-off's bytes ready, and lists chunks only in lanes that have any |
| an urgent repair | It looks at the early lanes and at those with stand-ins, and starts again with all only if it must make room |
| gaps | A share keeps their lanes and levels. Finding those was 27% of a whole-city profile |
| keeping last copies | A gap makes only its own lane unsure, where it did all of its site's |
| an index | The planned ranking is built when asked for |
| the simulator's orders | Parcels are merged in order, and a lane's feeds are found when it is reached. A site whose shares stay keeps its transfers |
| a `Diff`'s lanes | Each move is summed in one row, and not in lanes that lie kilobytes apart: 5.5 s for 13.8, of a run of 96 s |
| timing a repair | It looks only at early chunks, or stops at the first that is short. It was 8% of a run |

## What pressing costs viewers
The first nights in steps had 1.12% of their chunks late, where chains had 0.96%. These are the first 50 minutes on 400 points, with seed 2, in which 04da27c has 1.69%.

| pressed fill | late | `viewing_loss` | miss after 37 minutes |
| --- | --- | --- | --- |
| outbids 0.3 | 1.17% | 0.00623 | 63.3% |
| none is pressed | 0.99% | 0.00558 | 64.4% |
| outbids 0.3, and the site's load says so | 1.17% | 0.00594 | 63.3% |
| **outbids 0.1, and says so** | 1.01% | 0.00558 | 63.4% |

I had expected a straight trade between the night and the evening. But nearly all that pressing wins is from bids under 0.1, and nearly all that it costs is from those above.
Urgent repair has the same bid. On the worst evening with 400 points its early chunks then take 521 s for 457, in builds that differ in more than this.

Who is pressed, and when, in the first two hours of another such night:

| way | late | miss after 36 and 108 minutes |
| --- | --- | --- |
| only while a step is pending | 0.99% | 63.9%, 57.6% |
| **between steps too** | 0.98% | 63.4%, 57.5% |
| and whoever has once been pressed stays so: in the end, half of all | 1.08% | 63.5%, 57.5% |

Pressing makes a site look quiet, so the next step let it off again. Sites are now chosen by what they still lack. That was measured only over whole nights, together with the second row.

## The origin's third was the simulator's
It took a feed to have a peer's bytes once it had as large a part of its own parcel. That is right for a chain. In steps all go down a lane by level, and a feed's parcel is many times its peer's.
On 100 points real holders take 20.3% from the origin. The simulator said 28.3%, and now that it compares levels, 22.3%. Nothing had held the two together for steps, and a test now does.
So the patience of 2 s was tuned against idleness that was partly not there. It has not been tuned again.

## A step threw repair away
A step kept a repair's singles, but not the cut-offs that it had lowered. On the worst evening with 400 points, a cut's early repair moved 110 GB. The next step dropped most of that, and 72 GB took five more minutes.
A step now keeps those cut-offs in early lanes, and wherever a planned holder is down. The repair after it then moves 0.1 GB.

## Yesterday's novelty
Once a newer release has come, the last one's views are scaled to bear out their forecasts no better than older titles do. The planner alone then moves 81 GB a site on the second night, for 82.
What that gains viewers has not been measured.

## The second evening
It loses 0.0781, and a plan from nothing 0.0684. The planner's miss is 46.9% against 44.6%. Of that, 0.9 points are gaps, and 1.4 the rest that is still put off and the room kept for it.

| guess | trial |
| --- | --- |
| The lower bid starves the busiest sites | No. With 0.3 that evening loses 0.0795, and the night has 1.22% late for 1.14% |
| The day's backhaul closes it | Perhaps not. I stopped a whole day after 13.5 hours and 29 processor minutes. The miss was 46.4%, and the gaps had grown from 1.1 to 1.5 TB |

That day also had 155 rounds of early repair in its 3.5 hours of daylight. Those that I read were of about 100 MB or less, and each gained a few chunks. I suspected a busy site that lacks chunks which all must hold, and is asked for 30 s' worth a round.

That was wrong. On 100 points, with each round's work printed, such rounds had **no copy missing at all**. They asked 7 to 17 sites for their own gaps, for which others already stood in.
A round that lets one site off is followed by another, and by day some site is always late. Between steps, an early round now asks for gaps only if a copy is missing, since the next step asks for them anyway.
In that town the six rounds after a step became four, the last of which only sheds stand-ins, and the bulk began 131 s sooner. `early_short_s` and `viewing_loss` were the same.
`TestAnEarlyGapThatHasAStandInWaitsForTheNextStep` fails without it.

## Whole days
`bench/nights.sh` with `day`, on 400 points, takes about an hour of processor time a day, and three days were run. None had a violation, or left a backlog. The first ran before the change above.

| | evening 1 | 2 | 3 |
| --- | --- | --- | --- |
| `viewing_loss`; planned from nothing | 0.0687; 0.0670 | **0.0714**; 0.0641 | **0.0916**; 0.0855 |
| idle while copies are wanted | 1.4% | 4.1% | **10.4%** |

| the second day | early rounds; those by day | its own peak | the evening after; from nothing |
| --- | --- | --- | --- |
| before that change | 243; 176 | 0.0480 | 0.0691; 0.0636 |
| with it | 117; 58 | 0.0485 | 0.0714; 0.0641 |
| and a bulk round ends after an hour | | 0.0471 | 0.0691; 0.0645 |

The evening's miss is mostly one round. After the last step, the bulk asks for 1.2 TB, of which a quarter comes in its first hour. A round waits for two thirds of its bytes, so in the first row it was pending for eight hours.
It ended just before the day did. In the second row it had not ended, which I take to be why that evening is worse.
Ending it each hour meets the aim on this one day. It is not built, since it has not been tried on a cut or under the fault schedules. That row's tablet is also a later one.

## Left
- Runs of small early rounds still occur after a step, a dozen or more of about 100 MB. They were [traced later](bugs/small-early-rounds-follow-each-other.md).
- Seven whole days, and the long bulk round. Gaps that a site has filled ahead may need steps of their own, and the last steps could keep less room free.
- The whole city's night. 2,000 points take 52 processor minutes, and 184 of their 204 placements are small rounds of early repair. Viewers alone would take the whole city about 2.6 hours.

## Tests that changed
| test | why it is as strict |
| --- | --- |
| `TestTheRestOfAReleaseWaitsForIdleHours`, now `...TakesWhatViewersLeave` | The rule is reversed on purpose: the rest must now begin beside viewers. Its other checks are the same |
| `TestStepsByLevelsKeepTheirBudgetsAndBringTheBestFirst` | It checked a mean budget over three chains. It now checks each site's in each step, and half the gain in a quarter of the bytes. The smallest rung is whole only after the last step |
| `TestAReleaseByLevels...`, `TestManySmallChanges...` | They follow steps in place of links, to the same bounds |
| `TestCutOffsAreKeptOnly...`, `TestAChangeOfTitlesKeepsTheCutOffs...` | One new site in a hundred, or a daily plan that is due, no longer makes a release rank anew. Three sites do, and that plan follows |
| `TestStepsKeepTheDeadline...`, which is new | Its first form gave a slowed site 1,500 s for 67 chunks that its link needs 2,500 s for. The trace showed that link full throughout. It now gets its link's time, and then the usual bound |
| `TestKnownIssueCopiesThatArePutOffPileUp` | Removed with its aim. Evenings are judged, and not the backlog |
| `TestViewersAndFillingShareTheOriginsLink` | It left out transfers that ran past the end, and passed by 0.4%. It failed by 0.1% on this work. It now counts their part in time, with the same events and limits |
| `TestUrgentRepairYieldsToDeadlinesButNotToStaging` | It stages before the repair begins, since that would now be refused, and the test would show nothing |
| `TestNewsIsCharged...`, `TestACrowdBringsOnePlan...` | Only the calls differ |
| `TestFillingByLevelsAgreesWithRealHolders`, which is new | It began with the chains' 2 points for the origin's part, which the simulator only just keeps. It allows 3, and the old model is off by 8 |

## A night by the city's size

Sites that were down at a night's end start the next evening empty.

| access points | processor time, on a busy AMD EPYC | placements | gain that is active within 90 minutes | idle while wanted | from the origin | `late_share` |
| --- | --- | --- | --- | --- | --- | --- |
| 400, with `GOGC=300` | 9 min | 79 | 58% | 1.4% | 23% | 0.91% |
| 2,000 | 52 min, and about 4 GB | 204 | 59% | 2.4% | 16% | 0.91% |
