# A site gave out a film after it had passed on word of its purge

Found by an independent fault test. c202f09c does the same.

## How it showed

A serving node lost the voters, and a film was purged. For about 9 s the sites whose streams went to that node passed on another node's signed "unknown", and then gave the whole film to an old pass.

## Cause

Purges came only by the stream, which a node keeps up for 8 s after it has lost the leader.

## The first fix

A site notes the last purged version in each look-up that it passes on, and honours no earlier pass for that version or one before it. That holds on open connections, and against the cut-off node's yes.
It is kept in memory, since the next stream brings the purge itself.

## Cost

One look in a map for each request with a pass, and memory for up to 16,000 titles.

## What that left

If nobody looks the title up there, the site serves its passes until it leaves that node. For that time it is like a site that is cut off, which must serve begun views.

| option | why not |
| --- | --- |
| A node ends its streams after 1 s without a leader | Each election would send the whole fleet to new connections, and a purge within that second would still be missed |
| Each site follows a majority of the nodes | Two or three times the streams, where serving nodes exist to spare the voters |
| A purge waits 10 s before it is acknowledged | It would hide this case, and not that of a site whose own backhaul has failed. Each step of a large purge would wait too |

None of these was built.

## Fix

[A purge now waits for the sites' own word](../sites-and-the-list.md#confirming-a-purge), which costs a sound fleet a fraction of a second and not 10 s. Any look-up, of whatever title, and any tablet brings a site the list.

## Test

`TestASiteThatHasPassedOnWordOfAPurgeHonoursNoPassForIt` in internal/offer/ap, and `TestAPurgeIsAcknowledgedOnlyOnceTheSitesThatAreUpHaveIt` in internal/rollout/fleet.
