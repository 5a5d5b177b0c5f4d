# One deadline for each step

## The problem

Each fault in a rollout had been met with one more rule. A late access point could be stuck, behind, last or overdue, or in a round that was over, stale or
had turned slow, and two separate penalties remembered it. One of those caused a shortfall ([silence-and-stalls.md](silence-and-stalls.md)). Could one rule do:
each step has a deadline, and is then superseded by what was verified?

## What was tried

Figures are virtual seconds, one simulation each, on 1,000 access points of Porto with seed 1 and 300 s of warm-up. The cuts are scored for 1,800 s, and the releases, with
2,000 titles, for 7,200 s. "Street" adds fading, a ladder and faulty sites. No run had a violation.

| | cut: first, early, full | street cut: the same | release | street release, and its full repair |
| --- | --- | --- | --- | --- |
| the rules of 1d9dda6 | 428, 562, 2,626 | 95, 945, 2,381 | 4,940 | 10,303; 4,414 |
| a deadline fixed at planning: the expected time | 145, 617, 3,329 | 180, 941, 2,651 | 5,464 | 11,376; 5,238 |
| a deadline that follows the sites with work | 133, 609, 2,632 | 111, 947, 2,368 | 4,885 | 9,986; 4,236 |
| it follows the whole fleet and the bytes; a round ends at 45% | 126, 587, 2,608 | 107, 904, 2,336 | 4,828 | 9,764; 4,441 |
| **at 55%, and the margin only for those that can use it** (d588fd9) | 119, 573, 2,579 | 106, 907, 2,322 | 4,808 | 9,605; 4,049 |

The second and third rows are in ba832ef, and 7c48cff removed them. The first row's 428 s is for the figure of the approaches alone, whose placement was active after 110 s; we did not look into it.

**The plain rule lost**, by 10% on a release and up to 27% on a repair, and it failed two tests of faulty sites. The expected time is the most burdened site's, and knows
nothing of what was filled ahead: links of the same size took from 140 to 1,440 s. A shorter fixed time was not tried, since it would cut a step short whenever the whole fleet is slow, and
a link that ends early takes the old copies away all the same.

**A deadline that follows the fleet holds.** The times are within 2% of the old ones or better, but for the street cut's first repair, which is 11 s later. Five sites of 24 that are slow without knowing it now cost
the fault simulator's release 40 s in place of 58, against 22 s without them.

It is not one line, though, and the code is no shorter: 430 lines for 410. Four things had to come back, each found by a test or by reading:

| without it | kept |
| --- | --- |
| A release would wait for hours while a new disk fills | Waiting work brings the deadline forward |
| A round's 12 s cut off one chunk that needed 20, again and again, and early chunks stayed short | Those 12 s apply only once most bytes are in |
| One slow site made a release of one placement take 2,283 s for 1,929, by using up the margin | The margin is only for those that can finish in it |
| Rounds ended before anybody counted as stuck, so they asked for purged chunks for 5 minutes | A round that gains nothing loses its turn to the plan |

What is gained is that there is one question, "when does this step end?", and one mark for a site that held a step up.

## What stays beside it

| | tried | result |
| --- | --- | --- |
| turns between a release and early repair | A loss only brings the link's deadline forward | The street release ends 6% sooner, but early chunks take 151 s for 37, and the full repair 13,589 s for 4,075. Two tests of losses in mid-release fail |
| pressing the laggards | None is pressed | 4,891 s for 4,828, and early chunks are short for 90 s for 54. The gain is small here, and was 6% before ([release.md](release.md)). It was not tried at full size, where the busiest sites are far busier |
| a release's own deadline | | It is a promise to the operator, and is now one of the bounds on a step's |

These two trials were switches in a scratch build, and are in no commit.

## What the fault schedules found

One schedule with a short deadline never settled. A disk had been let off most of its share, so it counted as refilling, and was to be asked for that share only once it had filled it ahead.
Meanwhile it took stand-ins, which left it one chunk too little room. The new deadline only led there: nothing in that wait had changed. An access point now says that it is behind only while it has room to go on.
