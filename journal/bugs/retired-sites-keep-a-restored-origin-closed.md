# Retired sites kept a restored origin closed

Found by an independent test of restores, on real processes.

## How it showed

Of two sites, one was retired and switched off. After a restore no view began until an operator ran `reopen`.

## Cause

The origin awaited every credential that was not revoked.

## Fix

It awaits only sites in service, by the fleet's roster. Retiring one while the origin waits counts too.

## Test

`TestARestoredOriginAwaitsNoRetiredSite`

## Cost

None.
