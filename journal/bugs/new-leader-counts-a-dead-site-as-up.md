# A new leader counted a dead site as up

Found by an independent test of the operator's page. A site was shown as down, and the origin was restarted. For 35 s none was down, no copies were lost, and that site's copies counted.

## Cause
A new leader gives every silent site 35 s to reach it, and "takes it to be as it was". But nothing told it what that was. Placements say so only once a repair is active, and never while most of the fleet is dark.

## Fix
The leader keeps the list of those that are down in etcd, as `fleet/down`. It saves a change before any answer shows it, and otherwise within a second.
The next leader shows those as down, counts their copies as lost, and clears each when it hears it.

| option | why not |
| --- | --- |
| Take the placement's unconfirmed sites for down | Those that are away or refilling are up, and a site that has just died is not among them |
| Keep the list in the rollout's state | Each loss would be a commit that commands wait for, and that ends the term if the disk is full |
| Have plans go by the list too | A leader that was cut off lists everybody. Its successor would repair the half that reconnects last |

## Cost
One small write for each change. If etcd hangs, a change holds the status up for half a second. If that write fails, a new leader has the list from before.
A site that came back while the origin was off shows as down until it has reconnected.

## Test
`TestASiteThatWasDownStaysSoUnderANewLeader`, in internal/rollout/fleet.
