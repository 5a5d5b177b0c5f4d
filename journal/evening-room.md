# What room the street evening has left

**The problem.** The whole street evening lost 0.084 and was 21% late, and the aim was 0.065 and 17.5%. A central schedule that knows every route loses 0.046 on the same placement. We looked for what it does that tablets and sites could.
**The aim was missed.** Nothing of the first attempt was kept. [One change to the planner](copies-that-are-taken.md) gained on small cities alone, and nothing in the tablet or the site gained beyond chance.

Trials are at 684c2c0a, one run each, on 400 sites of Porto with seed 3. *Small* loses 0.0739. *Tight* has radios of 125 Mbps and loses 0.0861. Chance moves either by about 0.4%.

## The loss is a count of bytes
Nearly all reduced chunks are one rung down, which loses 1/3 and saves half a chunk. So the loss is 2/3 of the bytes that are lacking, whoever lacks them, plus 0.012 in the whole city for steps and for lower rungs.
Moving a full backhaul's bytes from one view to another gains nothing, which is why every constant of the bids is at a flat optimum. Only more useful bytes gain: more hits, less waste, or a link that is idle now. The aim needs 0.028 of all that is watched.

## The central schedule beside ours
This is small without surprise hits. The schedule does not know when passengers leave. We compared by group of sites, and not view by view.

| | ours | central |
| --- | --- | --- |
| loss; late | 0.0746; 21.3% | 0.0436; 13.9% |
| radio in use, % at the busiest tenth; the second; the third | 90; 82; 78 | 75; 62; 52 |
| backhaul in use, % at the next fifth; the quiet half | 88; 32 | 86; 33 |
| its price of a chunk on the backhaul: the three busiest tenths; the next fifth | | 0.64, 0.59, 0.53; 0.27 |

**It uses the idle backhauls no more than we do.** So deeper staging has no room, and nor have prices that the leader solves for: ours are near its own, and we did not build those. It gains by knowing. It buys at the last moment,
never stages for a vehicle that doesn't come, and takes each copy at the best moment of the best contact. Our three busiest tenths waste 10 to 13% of their backhauls, and 4 to 5% more on chunks of which a copy was met.

Radios twice as fast, with the same placement, take 17% off small. That is nearly all from copies that were passed by. But such copies lie in 6% of the contacts, in lumps of 3 to 30 with a mean bid of 0.1 to 0.2,
at weak sites and short stays as much as at crowded ones. Sending at weak moments mostly fills time that nobody else wants.

## What failed

| trial | city | loss |
| --- | --- | --- |
| The tablet knows when each contact ends (an oracle) | small | -1.2% |
| Pulls go first to tablets that have yet to pass the mast, so that they are sent near it; strongly so | tight | -0.5%; +1.0% |
| A relayed chunk's lead on the radio is 1.5, not 3 | tight | +0.3% |
| Last copies bid more, and those that may be met again less: by the square of the chance, and undiscounted | tight | +0.4% |
| by its cube, with less for airtime ahead; that undiscounted, and with more for any last copy | tight | +0.8%; +2.7% |
| Copies ahead are trusted (a doubt of 0.1, not 0.35) | tight | 0.0% |
| They are trusted by their lead and the crowd, as measured (two forms, on the planner's model by pass) | tight | +0.2%; 0.0% |
| 16 guessed routes of 48 sites, not 6 of 24 | tight | -0.3% |
| No discount on far chunks | small | -0.9%, and 0.4 points later |
| Staging also at full sites; at none with a crowd over 3; at six sites ahead | small; tight; small | +1.4%; +2.7%; +0.4% |
| A start may take 1.3 s over cellular, not 0.6 | tight | +0.5% |

With the highest bids for last copies, a third fewer were left behind, and the placement's miss share still rose. The further ones were mostly never played.

## What gained, and was not kept

| trial | city | loss | why not |
| --- | --- | --- | --- |
| No floor for jams on the disks | small | -3.7% | It is the insurance against stalls. It has 10 to 14% of the busiest disks |
| Five times the journeys; four times, on the model by pass | small; tight | -1.1%; -0.5% | Planning takes that much longer |
| Stock of surprise hits for 5,400 s, not 1,800 | tight | -3.9% | It only moves the cost into the warm-up. Scored from the start, an hour of another seed loses 9.8% more |
| the same at a quarter of the bid; for 14,400 s | tight | -0.3%; +7.5% | |

## The second attempt
**The aim was missed again:** the whole city loses 0.0825 and is 20.9% late, and the referee agrees. Two changes were kept, for [full radios](full-radios-alike.md) and for [egress](egress.md). [Ferrying](ferrying.md) was not.
These are at 4963ec71, one run each. *Other* is like tight, with seed 4, radios of 127 Mbps, better forecasts and a later window. It loses 0.0760, and tight 0.0863.

| trial | tight | other | why it was not kept |
| --- | --- | --- | --- |
| The stock of surprise hits is drawn from the lanes | +0.2% | +0.1% | I had expected 2 to 3%. It takes as much backhaul as before |
| That stock is denser: a new site every 45 s, not 30; every 20 | -1.7%; +2.3% | -1.4%; +0.8% | It moves the cost into the warm-up. An hour scored from its start loses 0.8% more, and a small rush 7.1% |
| The last minute's passes count for less | -0.7% | -0.1% | Nothing on top of the rule for full radios |
| No extra floor for jams | | -2.1% | It is the insurance against stalls. Putting it on the last resort was not tried, and the evening's titles have none |
| Half of a 2 GB tablet is stock, and the view still looks 667 chunks ahead | -1.4% | -1.4% | See below |
| 0.74 GB of it; 1.4 GB | -0.8% | -0.8%; +2.6% | |

An earlier trial of 1.4 GB cost 17%. How far a view looks ahead goes by its room, so that one was also short-sighted.

**At full size** I took these for a lead. On the whole city of seed 2, the denser stock and the tablet's 1 GB together lost 0.07377 for 0.07775, which is 5.1% less, and were 18.7% late for 19.5%. On small cities their sum is 3%.
But the tablet's 1 GB alone loses 0.07687, which is 1.1% less, and its slowest starts take 2.50 s for 2.62. The other 4% is the denser stock's, whose cost lies in the warm-up.

## What to try next
1. **The tablet's 1 GB is worth 1.1%.** It has yet to be run in a jam and with several seats, which share the room. Every 2 GB tablet would begin to fill a stock, so most tests of towns will move.
   A stock that gives way to the view would lose less, and one of first chunks in rung 1 would cover twice the titles.
2. **Mend the ferry's loading** before giving it up: three in four of the whole city's parcels were never loaded.
3. **Code within a chunk.** The planner's [bound](planner.md#the-lower-bound) of 27.6%, beside its 33.9%, lets fractions of copies add up without overlap. Coded pieces of one chunk would do just that.
   It is the only room that I know of which may be as large as the aim. But the bound is not a design, sites could no longer verify whole chunks, and the referee counts each held copy in full. It was not tried.
4. **Find a stand-in with the whole city's centre.** None of ours has it. Two more gains of 5% on 2,000 sites were about 1% or less at full size.

## How to run the trials
[The diff](evening-trials.diff) applies to 4963ec71, and has both attempts. Each switch is a number in the environment, named `X_` and the constant, or `X_P` for the planner's. A small city takes 130 s of processor time, the district 600, and the whole one about 7,000.
**Check on 2,000 sites and on a rush early, and believe only the whole city.** A gain on three small cities turned into a loss on 2,000 sites, and one of 2.7% there was 0.4% at full size.

    X_Ptau=600 X_Plate=1.3 X_Pjitter=2.5 roadside sim DIR --account       # the rule by band
    X_Pfar=700 X_Psteep=2.5 roadside sim DIR                              # the model by pass
    X_lanes=1 X_hop=45 X_Pview=333 roadside sim DIR                       # stock from the lanes; denser; the view's room, in chunks
    X_DUMP=2 X_OUT=run roadside sim DIR                                   # every second view's chunks and contacts
    python3 trials/an.py run.csv DIR                                      # who loses. an4: steps. an5: copies taken. an3: run.con
    X_LP=200 X_LP_BLIND=1 X_LP_END=2400 X_OUT=lp roadside sim DIR --account  # the central schedule, into lp.lp, on a run of 3,600 s
    go run ./cmd/judge DIR; go run ./cmd/look DIR PLACEMENT               # a plan's miss on the live traffic; what its disks hold

The simulator's profile is still flat: plans take 28%, guides 15% and the sites' schedulers 15%. There was no cheap way to make it faster.
