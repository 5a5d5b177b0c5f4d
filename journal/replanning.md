# Re-planning without moving the city

Figures are from Porto districts of 2,000 access points with tuning seeds, and 91% of each disk.

## Another day's traffic
We first let a copy in place stay until another was worth twice as much, and guessed that this was ample. Re-planning on another day of the same
city moved 18.7% of the bytes, to gain 0.17 points, and some disks were four fifths replaced. On a quiet road the sample has a handful of journeys, and
chance alone doubles a gain. So a copy in place is also credited with some standard errors of its sampled gain.

| worth of a move | standard errors | a level stays within | moved | miss, from 34.13% |
| --- | --- | --- | --- | --- |
| 2 times | 0 | 30% | 18.7% | 33.96% |
| 2 times | 2 | 30% | 5.1% | 33.98% |
| 2 times | 4 | 30% | 3.5% | 33.98% |
| 4 times | 2 | 30% | 3.5% | 33.98% |
| 2 times | 4 | 41% (kept) | 2.1% | 34.05% |
| 4 times | 4 | 100% | 0.2% | 34.13% |

What still moves follows real news about titles' popularity, from an hour of views. On top of this, a plan must pay for its bytes, and 0.08 points don't.

## What inertia hides
In a test city of 200 titles, the plan after a release missed 1.3 points more than one from nothing. (With 8,000 titles the two were equal.)
We guessed that new titles were being charged for a move which they must make anyway, and exempted the levels above a lane's old top: 35.35% became 35.33%.
The cause was plain inertia: with almost none, the plan missed 34.67% against 34.08% from nothing, but moved 43% of the bytes in place of 14%.

Such losses could add up night after night, unseen. So a re-plan with an unchanged catalogue makes both plans, and takes the loose one if it gains 0.015 points for each
further 1% moved. A release makes only the firm one, since its time counts. For a while the test asked for one point only after that later re-plan; [release.md](release.md) undid that.

## Chains
A link holds the old and the new plan as two layers of one table, with each waiting title's future levels. Nothing else is stored, so a new leader or a repair in
mid-chain needs no special case, and later links need no search.

Moving titles in order of popularity was proposed, to match filling ahead. But some access points hold only top titles, and would get their whole release in one
link while the rest stood idle. Titles are dealt into like batches, and the batch number is in the table for filling ahead to follow.

The most loaded access point fetched 1.21 to 1.29 times the mean in a release, though the 99th percentile was 1.11. Raising the cut-offs of those few
brought it to 1.10, and left the miss share at 32.51%.

## Repair
Giving the largest pieces out first, each to the best of 24 random access points within its quota, left the most loaded at 1.01 times the mean, with the reserve free.
Early copies turned out to be 3% of the lost bytes under pure coverage, where we had guessed 15%.

## Bugs that random histories found
A test publishes, withdraws, cuts, adds and damages at random, and then demands that the planner come to rest with every target met. It found that in a town where most disks hold
the whole catalogue, prices fell so far that the final fit could not raise them enough for the one small disk. The plan overfilled it, the link refused, and the planner tried again for ever.

## Traffic that a new leader never saw

The leader saved measured traffic once an hour, so a change of leader lost up to an hour. Only the last
option was built; the others were dropped on argument.

| option | why not |
| --- | --- |
| save every minute | rewrites the whole sample of up to 12 million contacts, makes a new flow model for every tablet to download, and cuts each journey into one-minute pieces |
| every node learns from all reports | three times the memory, and a rolling restart still loses it all |
| **a note of the new reports every 30 s, replayed by the next leader** | chosen (19abb43) |

A journey's contacts fall in different notes, so a note needs something to join them by. The trip number
must not be stored, so it is hashed with a key that lasts one term. Notes made the blob collector
matter: it spared every blob until a later placement was numbered, which may take a day. That rule is for
placements, whose bytes can be made twice. Salted values now go a minute after their last use.

## The rules that came of this

These hold at be947ec. A level stays unless the value has changed by more than 41%. A copy in place stays until another is worth twice as much, and by more than the sample's noise.

| what changed | what happens |
| --- | --- |
| titles, or the disks | That plan goes out. In a release, no access point is asked for much more than 1.1 times the mean bytes for its backhaul, unless it has missed a plan, or would give up over a quarter of its copies for that |
| the same, and 5% or more of the placed bytes must move | If it would miss over 0.9 points more than a plan that hardly favours copies in place, a looser one goes out, provided that moves at most 1.5 times the bytes. Not for a single switch |
| any of these, with more bytes than its [deadline](../docs/rollout.md#deadlines) has time for | Levels that would rise or fall are held back by a discount of up to three octaves, and no disk grows by more than the backhaul can bring |
| only traffic and views | The planner also tries a plan that favours copies in place much less. A plan goes out only if it cuts the expected miss share by 0.1 points, and by 0.015 more for each 1% of the placed bytes that it moves |

Such a re-plan that does not fit beside the active placement becomes a **chain**. Its titles are dealt into batches,
and each link moves as many batches as fit in half of the free room. Old titles run ahead of new ones, to make room. Each link carries both
plans, so any leader can work out the next.

A title moves wholly in one link, with two limits. Up to 0.2% of the access points may lack the room for a link (10%, if it would else take
under a quarter of the room), and in a small city one title may be larger than any room. Those access points get a part of their share, and the rest later.

## What the leader keeps to plan from

| what | kept as |
| --- | --- |
| contacts | A sample of journeys, up to 1,000 contacts for each access point, with times counted from the journey's start. A tablet's random trip number joins them in the leader's memory, and is never stored |
| crowds | For each access point, how many tablets a tablet finds there on average. It has no times, and older contacts count half every three days |
| views | A count for each track, which halves every three days, and a sample of start positions and lengths that names no title |

The leader saves these, and builds the flow model that tablets are guided by, once an hour. In between it stores what
has been reported every 30 s, which is what a change of leader loses. These notes have the contacts' times, and
a scrambled trip number whose key is never stored. They are deleted after the next hourly save.
