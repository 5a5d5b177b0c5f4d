# A site that had just started gave out a film that was purged while it was off

Found by an independent fault test, by a model.

## How it showed

With one origin node paused, the site gave every chunk to an old pass for about a second after its start.

## Cause

Until it has heard the origin, a site acts as one that is cut off. Its first stream waited for the paused node.

## Fix

If its own node has said nothing after 150 ms, it asks every node for the purges and revocations.

That left the time until the first answer: 0.1 s on loopback, and three round trips or more on a real backhaul. So a pass is now taken only once that answer is in force, or the
origin has proved to be out of reach. The hello that shows it waits, and a tablet that has no offer yet falls back as it does between sites.

| tried | outcome |
| --- | --- |
| Refuse passes for up to 4 s, while the origin is silent | A cut-off site refused begun views what it had offered |
| Let each verdict wait 750 ms | Late verdicts at a cut-off site, and too short for a slow backhaul |
| Accept no connection until then | Neighbours and health checks wait too, and tablets give the site up as silent |

A site that hears nothing for that long has seen just what one that was cut off before the purge has, and must serve begun views.

## Cost

At a slow start, one more connection to each origin node. A site that starts behind a silent backhaul serves its first pass after 2.5 s, or 4.5 s if a node shakes hands and then gives no news.
If the nodes refuse the connection, it is 0.15 s.

## Test

internal/offer/ap/starting_test.go.

## A node that has missed the purge

In one of eight runs of an independent test, a site that started beside a partitioned node served a purged chunk for up to 10.7 s. The first answer had ended the questions to all other nodes.
Those now run on (`TestANodeThatHasMissedAPurgeHidesNoOthersWordFromASiteThatStarts`). That left a site [whose own node is the partitioned one](starting-site-goes-by-a-partitioned-node.md).
