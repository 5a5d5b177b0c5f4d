# A node whose disk hangs delays a revocation at its access points

Found by an independent test of the origin, by a model. It is fixed.

## How it showed

A follower's disk hung, and a tablet was revoked at the other two nodes. That node's access point let the tablet in for 10 to 12 s, against 2 s without the hang. With ad3c5b3 it was over 45 s.

## Cause

The node learns the revocation from its peers, and refuses the tablet itself. But it gives access points the list of its stalled mirror, until it sends them away after 8 s.

## Fix

The peer had already signed the changes, and its answer left the signatures out. The node now keeps the signed answer, and gives it to an access point that has all of the mirror's list.
The first reading was that the node would have to put a signed whole list together itself, and that was wrong.

| way | why not, or why |
| --- | --- |
| Send sites away sooner | It would move a third of the fleet at each short stall of etcd |
| Ask a peer for each access point's version | A stream would wait for a peer, which may be the one that hangs |
| Keep a chain of the peers' answers | More state, and a site would need a message for each link |
| **Always ask for all that follows the mirror, and keep the latest answer** | A ledger takes changes that overlap its list, so one answer serves every site |

## Cost

While a mirror stands still, each peer sends it all the changes since then, twice a second. It signs them once. Some 150,000 changes in one stall would pass the 16 MB of a message, and the node would keep the last answer that fitted.
A peer of 04da27c gives no signature, so in mid-upgrade its word is enforced and not passed on, as before.

## Test

`TestANodeWhoseMirrorStandsStillPassesOnWhatItsPeersRevoke` in internal/origin.
