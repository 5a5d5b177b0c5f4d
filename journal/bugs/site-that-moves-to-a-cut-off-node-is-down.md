# A site that moved to a node just as that was cut off was down

**Seen.** Once, in [a recorded check](../ninth-check.md): a sound site was listed as down, 3 s after one node's cut from its peers had ended. That run's record was not at hand, so the cause was found by reading, and then shown on three nodes.
It fits what was seen, but nothing proves that it was this.

**Cause.** When a node falls silent, the leader doubts the silence of the sites that *that node last heard*. A node takes new streams for 8 s after it is cut off. A site that moves to it then, as each does
30 to 90 s after its home node has come back from an earlier fault, is last known at another node. That one is sound, and reports its silence after 7 s. So it was down until the cut had ended, and the node's connection to the leader had recovered.

**Fix.** A desk says which of its silent sites had hung up. If any desk has fallen silent in the 15 s before, those are `reconnecting`. A site that loses power or its backhaul closes nothing, so it is down as soon as before.

| option | why not |
| --- | --- |
| Doubt every site when any desk falls silent | A power cut that also takes an origin node would be repaired 35 s later |
| Move only to a node that has just heard from the leader | The cut can come between the answer and the next summary, and a restarted site asks nothing first |
| Have the site say that it is moving | It needs new sites, and misses a restart too |

**Cost.** A site whose program is killed within seconds of an origin node's loss is down after 42 s in place of 7.

## What is left

Any loss beside a fault at the origin is believed up to 35 s late. aa21c153 did so too, for a new leader and for a silent node's own sites, and said so in the manual though not in the promises. This fix added only the killed program.

| tried or weighed | outcome |
| --- | --- |
| Without this fix | Run: the site that moves is down again. The other 35 s stay, so the promise would be no stronger |
| A wait of 7 or 20 s | Run: the two tests of sound sites fail, which ask for the 35 s. A sound agent may pause for 12 s before each of two attempts, and wait for each in vain |
| Tell a kill from a move by the way that the stream ends | Not built. Go's TLS gives the same error with a farewell and without |
| The leader dials a silent site | Not built. It is the one way that could shorten the wait, but silence proves nothing of a site behind NAT, nor while the leader's own link is in doubt |
