# The reading, and the choice of design

The first version that plays a title across a running cluster is tagged `v0.1.0`, commit `2bed77a`.

## The problem
A disk holds 0.75% of the catalogue. Viewers want up to 360 Gbps, and all backhaul together is 240,
most of it on quiet roads. So neither "cache what is popular" nor "fetch on demand" can carry the city.

## What we read
We opened the abstracts of the first three, and the authors' slides for Sprinkler. We did not see the full
papers. The other rows are second-hand, from the project's initial design notes. We found no public code for any.

| work | idea | what we took | what it leaves out |
| --- | --- | --- | --- |
| Sprinkler (Dandapat and others, CellNet 2013) | The first chunk is everywhere. Chunk p lies on every shortest path that is as long as the drive before its deadline | Later chunks need fewer copies, and the road graph says where | Popularity, resumed views, airtime, faults |
| FemtoCaching (Shanmugam, Golrezaei and others) | Coverage of users by caches; greedy is within a factor of 2 | Greedy ranking over measured journeys | Deadlines within a title |
| Malak, Al-Shalash and Andrews (2016) | Copies that keep apart beat independent draws when caches are small | The map matters, not only the counts | Movement |
| Vigneri, Spyropoulos and Barakat (second-hand) | Copy counts from slack and from the viewers who are left | A chunk's value | The map |
| Applegate and others (second-hand) | A price for each disk | Prices, and a lower bound from them | |
| MAP, RICH, VCD (second-hand) | Prefetch along a predicted path | Staging | Many tablets competing for one backhaul |

## What we chose
1. **Placement by lanes and prices**, as the initial design proposed. A list of 800 million copies can't be planned or sent.
2. **One auction for every link.** The initial design ordered the backhaul by class and deadline. We let each request
   carry a worth as well, and serve the highest that keeps all admitted deadlines. The same rule then covers relay,
   staging, loading up before a jam and fairness, with no special case for any. See [tablet-worth.md](tablet-worth.md).
3. **Pure cores.** `plan`, `rollout`, `holder`, `serve` and `fetch` have no I/O or clock. Their structs go over the wire whole.
   The tablet's bidding was rewritten twice after the daemons were built, and the daemons did not change.
4. **An event-driven simulator**, not one in fixed ticks. See [simulator.md](simulator.md).
5. **HTTP with one request for each chunk.** We thought of sending a list of wants and letting the access point push.
   It would save messages, but a refusal could no longer be tied to one request and its deadline. We did not build it.
