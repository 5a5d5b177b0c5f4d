# New details took a title off the roadside until the hold ended

Found by an independent test of the pages.

## How it showed

In a hold, a placed film got a new synopsis. A site that held all of it pulled all of it from the origin for the next viewer.

## Cause

A track's ID covers its version. Only a plan gave the new IDs the old ones' lanes, and a hold stops plans.

## Fix

In a hold the leader rolls the active placement out again, with the new IDs of every title in which no chunk has changed. Sites link the bytes that they have, and fetch nothing. Titles with new bytes stay held back.
The status is not `settled` until the leader has looked.

The first idea was to let a pull read the same bytes from the site's own store. It was not built: no site would offer the title, no guide would lead to it, and each pull would still be admitted against the backhaul.

## Cost

A switch and a table for the fleet, for each run of such changes. Until that is active the title plays from the origin, as it does outside a hold. It waits for a pending round of repair, or a link.

## Test

`TestNewDetailsInAHoldLeaveATitleOnTheRoadside` in internal/rollout/fleet, on full disks. Without the fix it finds 0 of 146 copies.
