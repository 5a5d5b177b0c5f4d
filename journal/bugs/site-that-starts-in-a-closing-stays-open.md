# A site that started while the catalogue was being closed stayed open

Found by an independent test of [an earlier fix](starting-site-goes-by-a-partitioned-node.md), which had caused it.

## How it showed

Three nodes were restarted one by one without `--open-catalogue`, and six sites restarted before the last of them. With all nodes closed, four sites
still gave a whole film to a caller with no credential, 45 s later. When the catalogue was opened instead, they stayed closed.

## Cause

A starting site asks every node, and the last answer won, even over its own stream. A stream says the openness only once, so nothing put that right.
The terms for passes were replaced in the same way, for up to a minute: the time, the era, whether leases are on, and the lineage, whose change empties the list of purges.
The question that a site with no stream asks before a lookup could come late too.

## Fix

Each word now comes with its source, and no answer replaces what an open stream has said. It can still add purges and revocations, and move the time of the last loss forward.
Before the stream has spoken, an answer at the start can close the catalogue but not open it, and only the first sets the terms. A site with no stream goes by its later questions, as before.

| option | why not |
| --- | --- |
| Let a late "closed" beat the stream's "open" | A site that started during an opening would stay closed |
| Repeat the openness in every frame | The leak would last until the next frame, and for good with a node of c202f09c |
| Undo the earlier fix | A site would again give out a purged film by a partitioned node's word |

## Cost

A site that was closed when it stopped opens at its stream's first frame, and no longer at the first answer. An independent test measured 5 s for that beside a paused node, against 0.2 s before. Requests take no new lock.

## Test

The four tests in internal/offer/agent/source_test.go, which all failed before. The case passes on the real programs, for a closing and for an opening.
