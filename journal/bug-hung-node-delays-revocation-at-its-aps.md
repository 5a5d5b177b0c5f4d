# A node whose disk hangs delays a revocation at its access points

Found by an independent test of the origin, by a model. It is open.

## How it showed

A follower's disk hung, and a tablet was revoked at the other two nodes. That node's access point let the tablet in for 10 to 12 s, against 2 s without the hang. With ad3c5b3 it was over 45 s.

## Cause

The node learns the revocation from its peers, and refuses the tablet itself. But it gives access points the list of its stalled mirror, until it sends them away after 8 s.

## What is left

No fix was tried. Changes come with a signature of the whole list, which the node would have to put together from its mirror and its peers' word. Sending sites away sooner would move a third of the fleet at each short stall of etcd.

## Test

`TestKnownIssueANodeWhoseMirrorStandsStillPassesNoRevocationOn` in internal/origin.
