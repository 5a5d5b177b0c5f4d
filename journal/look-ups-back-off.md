# Look-ups back off

## The problem

At 12,000 sites, [views took 20 to 70 s to open](where-the-time-goes.md#views-did-not-open). The guess was that repeated look-ups feed on themselves.

To see it on one machine, three origin nodes shared one core with 16 or 20 busy loops, and 2,500 or 3,000 tablets in one process each opened a view within one second. They had cellular, and in some runs one of eight real sites too.
Alone on that core the origin opens a view in under 15 ms, for 2 ms of processor time. Starved, the typical view took 41 s with cellular alone. With sites, a third had not opened after 90 s.

## The cause

- A node that has no time for a handshake refuses it after 1.5 s, and the client goes on to the next. So **each repeat over cellular is a new connection to each node**: 17 to 24 for a view.
- **A refusal is not free.** The node has accepted the connection and read its hello, for at least 0.1 ms. In one run a node refused 11,598 handshakes, and answered 412 look-ups.
- That work is not behind any gate, so requests on kept connections wait behind it too. The sites' tests of the origin timed out, they took their backhaul for down, and refused all look-ups at once. Tablets asked them again five times a second.
- A slow answer on a kept connection was taken for a dead one after a second, and cost one more handshake: 50 connections for 50 requests, at 3 s an answer.

Whether the drill's collapse was this one is not shown. Its eight descriptors a vehicle did not appear here: the most was 2.3 over cellular.

## What was done

- A link whose look-up has failed takes them one at a time, and rests after each failure for half to all of the time that the trouble has lasted: up to 12 s over cellular, and 1.5 s at a site. The rest belongs to the link, so a player that asks again doesn't end it.
- Only a try that reached somebody counts. In a tunnel, tries cost nothing, and its end must be found at once.
- The wait before a second connection doubles after each that was in vain, and one quick answer resets it. Those 50 requests take 3.

With sites, 2,500 tablets and 16 loops. Three runs each, in turn, on a machine whose other load changed:

| | typical wait, s | opened in 75 s | connections for each | look-ups at sites for each |
| --- | --- | --- | --- | --- |
| before | 64, 14, 21 | 64%, all, all | 20, 10, 12 | 123, 36, 37 |
| **after** | 25, 17, 18 | all | 10, 9, 9 | 13, 9, 10 |
| [with rests of up to a minute](look-ups-back-off.longer-rest.diff) after no answer at all | 50, 19, 18 | all | 12, 9, 9 | 24, 9, 11 |

With 3,000 and 20 loops, 65% had opened after 120 s before, and 95% after, in one run each. With a sound origin the typical view opened in 4 to 13 ms before, and 5 to 9 after, in three runs each.
The two changes were not timed apart: in this set-up nearly no connection is a kept one, so the gain is the rests'.

## What failed

- **Rests that double with each failure, from 200 ms.** With cellular alone it took 16 connections a view against 17, and was no quicker. A round of three refusals lasts 6 s, so the first five rests are nothing beside it. Hence rests that go by the time.
- **One look-up in flight as soon as one is overdue.** One request that hangs then holds up a sound link, as `TestAListIsCurrentOnlyByALookUpOfItsOwn` showed. One at a time always would put a bus's 40 starts in a row.
- **Longer rests.** No gain with sites, and a view would wait up to a minute after the origin is back. With cellular alone one run favoured them, 38 s against 57.

## What is left

The collapse is milder, and not impossible. A starved origin still spends much of its time on refusals, and its sites still lose it. The rest of the cure is the origin's: to refuse before it reads a hello, or not to accept while handshakes queue,
and to let sites' connections pass ahead of tablets', as other nodes' do. A site answers hundreds of tablets on connections that it already has.
