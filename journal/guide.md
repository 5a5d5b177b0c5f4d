# Telling a tablet of the road ahead

**The problem.** A tablet downloaded the whole placement and the flow model, and a bulletin of every access point. It held
each download to 10 kB a second, so its placement was 20 to 40 minutes old, while a repair makes a new one every few minutes or sooner.
The simulator gave it all that for nothing, in 30 s. Every access point also pulled each placement, and got the bulletin at 6,807 bytes a second.

Sizes are for the plain evening of 12,000 access points. Only the first and the last option were built.

| option | bytes | why not |
| --- | --- | --- |
| the whole placement | 11.1 MB, and 1.3 MB of flow model; a bulletin of 252 kB each 30 s | To be fresh, each tablet and access point takes all 17 placements of a release |
| one title's extract | 315 kB compressed, as a mean over 301 views, and up to 840 kB; again for each view and placement | It is a tenth of a chunk before a view can plan, and the model and the bulletin are still needed |
| the shares of the access points ahead | 0.8 kB each, and 206 kB for each new track table | The tablet needs the model and the bulletin to know which to ask for |
| an access point that answers from its own copy | none to tablets, but 11.1 MB for each placement and the bulletin to every access point | It would work behind a cut backhaul, and keep routes from the origin. But the bulletin alone is 0.02 of the bytes due in a release, and each small machine would hold the city in memory |
| **the origin answers each contact** | 0.5 kB up and 4.3 kB down; 10 kB for the first after a new placement | Chosen |

**What it costs.** The origin does work for each contact: 2,830 answers a second over the power cut's two simulated hours. Three real nodes gave 2,994 a second for 0.95 cores more.
An answer under a new placement takes five times as long (291 against 59 µs), so tablets don't ask when they hear of one. They ask at their next look,
which spreads the work over up to 30 s.

A tablet behind a cut backhaul gets no guide. And the origin now sees routes, which [routes.md](routes.md) had avoided. It gets no name with them.
The view's seed counted up from a fixed start, which would have told one tablet's questions from all others, so the tablet sends a random one.

**Proofs.** An access point that is cut off switches on a tablet's Merkle proof, which the tablet used to make from its own copy. The guide can't be asked
there, so an earlier answer has to carry it. One for each of 144 hops would be 69 kB. Those that the origin hears from get the news anyway, so only
the rest get one: each next turn, then the nearest new hops, and 16 at most. With the proofs taken out, the cluster test's access point never switched.

**Mixed origin nodes.** The bulletin's entries grew from 17 bytes to 21, and a bulletin had no header. Between nodes it now has another field name, and says how
long its entries are. A node under a leader of the other release has no fresh loads, and reads no wrong ones.

## The other control bytes

GB over a whole run of the city, from counters put into the simulator for the purpose.

| | power cut | release |
| --- | --- | --- |
| tracks' hashes, for relays | 414 | 234 |
| joining, and tablets' heartbeats | 268 | 120 |
| guides, on both links | 231 | 83 |
| connections to peers, at one for each chunk | 2.7 | 127 |
| the hash of each chunk filled | 0.6 | 29 |
| track tables | 0 | 25 |
| manifests | 25 | 11 |
| access points' heartbeats | 1.3 | 6.3 |
| the directory | 4.3 | 4.6 |
| orders, shares and feeds | 0.8 | 1.8 |
| `control_load` | 0.0035 | 0.0053 |

I expected orders and tables to matter, and they don't. Filling did: it fetched a track's 44 kB of hashes for each track that it touched, and a share has eight chunks of
the mean track. With a cache that forgot nothing that would be 107 and 315 GB. The real one holds 2,048 blobs of 8,000 tracks, and lanes are filled in turn, so the
worst case is one list for each chunk: 1.5% of the 421 TB that the release fills, or a load of 0.05. Where between the two it lay was not measured.
A fill now asks for its one hash, in 205 bytes. That is a round trip to the origin for each chunk, which three fills at once hide.

Two guesses were too high. A TLS handshake, a hello and its welcome bring 1,301 bytes and not 4,000, and a look-up 361 and not 600. But the answers
to a tablet's heartbeat, 207 bytes each 0.3 s, had been left out, and are the second largest part.

## Learning within a run

The real leader plans from all that has been reported, and makes a new flow model each hour. As a trial, the simulator gave each plan the contacts and views that had ended 10 s before,
and rebuilt the model each half hour. On 1,000 points:

| without and with | `late_share` | time |
| --- | --- | --- |
| evening | 0.03148, 0.03152 | |
| power cut | 0.06534, 0.06526 | full repair in 3,781 and 3,789 s |
| release | 0.00387, 0.00385 | rollout in 19,327 and 19,195 s |

Half an hour of reports adds little to an evening of history, so the trial was not kept. It was not run with poor forecasts, surprise hits, or no history.

## When a tablet asks

The tablet downloads no placement. For each ladder or track that it plays, it asks the origin for a guide to the road
ahead: at each access point, and every 30 s while it stays. So it forecasts from a new placement
within about 30 s in range. Its plan waits 0.2 s for the answer, or not at all if a chunk is due soon.
Without one, as behind a cut backhaul, it goes by what is left of the last.
