# Purged chunks held up a refill

Found by [an independent recorded check](../eighth-check.md): a wiped site lacked one live chunk for over 140 s.

## How it showed

A site's active share names purged tracks until the next placement is activated. In virtual time, with 60 purged chunks before 60 live ones in a lane, the live ones were in after:

| | before | after |
| --- | --- | --- |
| From the origin | 20 s | 0.1 s |
| From a peer | 27 s | 0.1 s |
| Either, with an order every 15 s | None had come in 10 minutes | 0.1 s |

On real processes, four sites had 1,200 purged chunks and 60 live ones, beside a slow rollout. A wiped one took 5 s, and now 1 s. The check's 140 s did not repeat there.

## Cause

A fill first asks the origin for its chunk's hash. For a purged track that fails, and the failure counted as a refusal by the peer, who was never asked.
So each such chunk went round its feeds, paused all filling from peers, waited for its turn at the origin, and rested its lane for a second. It then went to the back, but the next order sorted it to the front again.

## Fix

A track that the origin lacks costs the others one request. The holder sets all its chunks aside, across orders, and blames no peer or lane. One such track is tried again each second, since a restore or a mended manifest brings it back. If it has come back, all the others are tried at once.

The first form lacked that last rule. An independent test then restored 60 titles, which a site refilled in 61 s, against 4 s before. It now takes 4 s again.

## Not chosen

- Dropping the chunks until the next order: a mended manifest need bring none.
- Only leaving out the rest: a site with nothing else to fill would ask the origin in a loop.
- Doing the same for a chunk that the origin has lost: it still has a hash, so a peer may give it.

## Cost

A site reports at the first such answer that the origin has denied it something, and not once its peers have refused too. With N tracks aside, the first that comes back waits up to N seconds. With none, picking a fill does no more work.

## Test

`TestPurgedChunksOfItsShareDoNotHoldUpASitesRefill` in internal/offer/ap. `TestATrackThatTheOriginLacksHoldsUpNoOther`, `TestTracksThatTheOriginLacksAreTriedInTurn` and `TestTracksThatComeBackTogetherAreFilledTogether` in internal/offer/holder.
