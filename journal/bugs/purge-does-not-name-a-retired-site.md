# A purge did not name a retired access point that went on serving the film

Found by an independent fault test.

## How it showed

A site lost its backhaul, and was retired for that. A purge then named nobody, while the site sent the film's chunks to a tablet with a pass.

## Cause

A site that was retired and silent was taken to be off and empty. Silence says nothing of its radio, and no order can reach it.

## Fix

It is named like any other that is down, until it is revoked. Its last report is no proof of an empty disk, since it leaves out spare chunks, and a new leader has none.

## Test

`TestAPurgeNamesARetiredSiteThatIsSilentUntilItIsRevoked` in internal/rollout/fleet.

## Cost

One more command after a retirement, or its name in the answer to each purge.
