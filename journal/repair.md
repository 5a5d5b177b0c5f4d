# Repair: single chunks, rounds, and the access point that nobody can stand in for

Times are virtual seconds. "The tuning city" is a full-size power cut with seed 2. Its variants were compared
by recording once what viewers took of each backhaul in each second, and replaying that under the real
control plane, which takes a fraction of the time. The replay leaves out that urgent repair displaces staging.

## The problem

On 1,000 access points, repair took 3.4 times the backhaul limit. The first look at full size (33f0191, the
reference cut) was worse. The early stage delivered 99.8% of its bytes after 874 s, and then spent 950 s and twelve
more placements on the rest. The first bulk placement moved 2.4 TB, under three minutes of the fleet's idle backhaul, in
1,288 s, and gave up a tenth. We stopped that run 3,300 s after the cut.

We had blamed the planner's evenness. That was one of four causes.

## 1. A cut-off is too coarse

A share could only say "this lane, from this level up". With extra copies in the reserve, what falls below target is
mostly the bottom of lanes, where a chunk has a handful of holders. Only the next few in the ranking could take such a hole
without the whole lane, and those may be busy. The most loaded took 8.8 times the mean.

| option | verdict |
| --- | --- |
| Choose among the near holders more cleverly | Done twice before ([reserve.md](reserve.md)). It can't beat the size of the pieces |
| Keep the reserve free, so that the bulk is large and even (1.01) | It would meet the ratio by making the repair 85 minutes longer, and costs 1.3 points of misses every evening |
| Say any set as a low cut-off with gaps | No new format, but a thousand gaps for each piece on a quiet access point. Kept only for older access points |
| Ranges of a lane | Not built: compact, but tied to one table, so chains and superseding would each need new cases |
| **Singles**: a list of chunks beyond the cuts | Built (23788bb) |

The planner now counts every chunk, and each missing copy is fetched exactly once. Holders still go down by whole
levels where they can, which keeps shares short. The special cases for snug holders and for asking all disks for room went away.

It also ended a wrong answer. A 5% cut could end in a shortfall on chunks that nearly every disk holds, since the few disks
that lacked them were full. Such a disk now hands one less valuable chunk to another, which lowers no count, and takes the
missing one with the next placement. In nine generated towns of 60 to 1,000 access points, the old planner left 2 to 94 copies
missing, and the new one none, in 2 to 4 placements. One chunk is handed over for each missing copy, and only if that alone
makes the room. Anything looser could pass chunks to and fro for ever, and [so could this](bugs/repair-never-settles.md).

## 2. No assignment stays even

Budgets follow each backhaul's recent idle time, but viewers come by chance. In the tuning city, when two thirds of the access
points were done with the bulk, the rest had a median of 29 s to go, and a tenth had over 135 s. So a stage goes in rounds: supersede,
and share out the remainder. A round costs about 12 s.

| rule | early stage | bulk, until under 1 GB is left |
| --- | --- | --- |
| end a round when 60% of the idle backhaul still works | 278 s, 349 GB given up (in part a fault of the simulator, below) | hidden by cause 3 |
| when 45% does (kept) | 293 s, 142 GB | 358 s |
| the same, and later rounds favour the quietest (budget times its idle share to the power 1.5) | the same | 332 s, but 109 GB of late copies then waited behind the last early ones, and the whole ended later |

Our first guard against endless rounds was that each must bring half of its bytes. A town with some 1 Mbps backhauls went
through 26 placements in its early stage, nine in a row with no gain: a round ended before any of three chunks in flight could. Now a round is cut
short only if the last remainder shrank to a third. And "stuck" allows for four chunks at the reported pace, since such a link shows nothing for 80 s.

Rounds ask thousands what they have verified, where superseding had asked a few. Two things could not take that. The leader
checked each answer by walking the share, and the first full-size run stood still for minutes in that loop; shares on one table now compare only
the lanes that differ. And, from reading the daemon, an answer took two heartbeats of the 5 s allowed. It is now sent at once.

## 3. Some copies can go nowhere else

With the first two fixed, 99.9% of the tuning city's repair was in after 1,372 s, and the rest took until 3,178. Targets are capped at
the number of reachable access points. So a chunk that 95% held must, after a 6% cut, be on every survivor. We had guessed that
those who lack the most popular chunks are on quiet roads. The slowest were saturated ones, with only the filling floor of 0.25 MB/s,
and one lacked over a hundred chunks. No planner can move that work. It can only start early and never stop.

| | `repair_full_s` |
| --- | --- |
| singles and rounds | 3,178 |
| such chunks are filled ahead, between rounds and through the grace period; and the simulator credits chunks in flight when asked | 1,508 |
| they are also given out before the quotas are set, so a slow access point gets nothing else (be7fae2) | 1,396 |

On the way we found that a saturated daemon reported no idle backhaul, where the simulator reported the floor. It would never have been asked.

## 4. What is left

The limit is now about 600 s, so fixed costs show. The cut takes 60 s to spread and 16 s to be noticed and planned for. Each stage loses some 25 s to its ragged
end, and the last rounds take 80 s for 15 s of bytes. Starting during the spread would save 20 to 45 s by our arithmetic, for copies on access points that
are about to go dark. It was not built.

## Moving little while power may return

This rule was later [taken out](#early-chunks-wait-for-nothing).

Early copies are 5.4% of the lost bytes in the reference city, and a fifth in a catalogue of short titles. The planner's weights had been bent to keep that under 5%.

| option | verdict |
| --- | --- |
| Fewer early copies in the plan | Every evening would pay for a rare event, and any other catalogue would miss again |
| Extra copies of early chunks too, so that fewer fall below target | It lowers the targets to suit the measure |
| **Stop at 4% of the lost bytes until the grace period ends**, most valuable first | Kept. It holds for any catalogue |

The price is `repair_early_s`. The least valuable early copies now wait for the grace period, so it can't be under 16 minutes.

## The tests that had been loosened

| test | now |
| --- | --- |
| bulk evenness 1.2; the split by budget, 3 within 0.5; bulk bytes equal to the missing ones | As first written, with extra copies and without. The split first came out at 3.77, because quotas were rounded down to whole chunks |
| the 15% cut leaves 0.6 of the lost copies missing, within 0.1 | As first written without extra copies. With them it leaves 0.49, and the test expects 0.5 |
| `TestPowerReturns`, under a fifth | Under a twentieth |
| `TestPowerCut`, each lost copy is replaced once | As first written without extra copies. With them, each copy below target |
| `TestPowerCut`, early chunks within 600 s | **Changed**: 600 s beside the wait for the grace period. In that town early copies are over a fifth of the lost bytes, so it and `TestPowerReturns` could not both hold |
| a plan that overfills a disk | Fails the fault schedule as it is stored |
| settling after a rollback | The schedule asks for the next plan, and then demands the whole catalogue |
| seeds | 20 and 25 again |
| the checker's targets | It works out from the planned shares how many copies can be extra. The planner's figure can only raise a target |

## Early chunks wait for nothing

The 4% rule met its target by making passengers pay. In the town of `TestPowerCut`, early chunks took 1,024 s where they had taken 143 s. We dropped the
target and the rule, and the test has its first bound again. The reference city loses nothing by it: its early copies are 3.9% of the lost bytes, which is within the rule.
The town now moves 24% of them if power returns.

Reading the leader for other waits, we found two. A loss during a pending bulk waited for all of it, so such a round now ends. And each cut started the grace
period afresh, so a district that failed every twelve minutes kept a dead access point's late chunks from ever being replaced. A cut now does that once.

## Sites that can't take their part

With 2% of the backhauls slow or cut and some disks wiped, `repair_full_s` was null on 1,000 points while the leader said "repaired", and on 3,000 `repair_early_s` was too.
Both the figure and the system were wrong, and for one reason. A target was capped at the number of reachable access points, so a chunk that nearly all held had to be on *every* one.

- The figure took a wiped site for reachable, and so wanted those chunks on it, a day before it would be refilled. The leader had rightly left it out.
- The leader did wait for slow sites. On 3,000 points the last 831 MB of early copies took nine rounds and 1,122 s, and the wiped sites were back before that.
- A site with no disk could never take them, so the leader reported a shortfall for good.

| option | verdict |
| --- | --- |
| Treat such sites as down | Their copies are real, and they are often on busy roads. Replacing 2% of the fleet, while it still serves, would use a third of the reserve |
| Lower the cap by their number | A chunk would then pass for whole with a copy missing on a healthy site, wherever a slow one held it |
| Judge by idle backhaul | A healthy, saturated site reports as little as a slow one, and the set would change from round to round |
| Record in the placement who is let off | A new stored format, and the figure would rest on the leader's word |
| **A chunk is at its target once every site but the exempt holds it** | Kept. Slowness goes by the measured rate of the whole link, so the figure can work out the same set from the scenario alone |

Our first version still gave slow sites stand-ins in proportion to their pace, and whatever was left when others were full. In a town of 200 with nine very slow links,
the bulk then took 11 hours. They are now asked only once a pass without them has found nothing to do. That was not the whole cause: that town had lost 6.5%, more than its
fast sites had room for, and such a repair still goes at the slow sites' pace. The other choice is to report a shortfall with room left.

One run on 1,000 points never ended. A chunk came from a feed with a very slow uplink, and two thirds of it counted as enough gain to supersede, which threw the part away: over 60 rounds
for one chunk before we stopped it. A part of a chunk now counts for nothing, and slow sites feed nobody.

When half of the lost sites came back, taking them back replaced the pending bulk and discarded what it had filled, twice. Ending the round instead keeps it:
on 1,000 points the bytes moved fell from 2.1 TB to 1.7.

## Retired during a hold

The census skipped retired access points, on the ground that a plan would follow. Under a hold none does. A repair that something else set off did worse: it emptied a retired
site with its first placement, before the late chunks had been replaced. Such a site is now unconfirmed, like a lost one, which also lets extra copies make way. It keeps its share until
the planner finds nothing missing.

Seeded runs of holds, thefts, retirements and additions, judged by the holders' own offers, then found that a site brought back under a hold was not asked for a chunk that only it lacked.
From reading, the last plan was compared with the fleet by the *number* of retired sites, so swapping one for another was never planned for.

## Views outside the dark area
They get later for half an hour after the cut, and repair does not help. At full size the five districts beside the dark area stall 3 to 12%: views that
will cross it load up there, and views that have crossed it catch up there, on the busiest backhauls of the city. On 2,000 points, with 500 Mbps of cellular a district:

| tablet | outside: late | stall | crossing: stall | worst 1% of views |
| --- | --- | --- | --- | --- |
| no cut | 2.86% | 0 | 0 | 2 s |
| as it is | 3.76% | 0.71% | 5.1% | 282 s |
| a view that has stalled long does not bid for its late chunks | 3.46% | 0.72% | 5.5% | 331 s |
| no early fetching over cellular | 3.48% | 1.11% | 6.1% | 333 s |

Each takes 0.3 points from the views outside, and costs those that cross, which have a target too. So we changed neither. Letting such a view bid only where cellular is
slow changed nothing with the full 1,000 Mbps (2.99% either way, against 2.30% with no cut).
