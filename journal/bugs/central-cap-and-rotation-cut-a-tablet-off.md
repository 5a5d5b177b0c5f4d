# A central cap and a rotation cut a tablet off

Found by an independent test of views and players on real processes, by a model.

## How it showed

A tablet out of range had reached the central cap. The keys were rotated, and the cap was lifted. The tablet never heard of that.

## Cause

Check-ins were beyond the central cap, but the fetching of new keys, which they need, was not.

## Fix

Both use a client that only the tablet's own cap stops.

The case then still failed. The check-in was the first call to meet the new keys, and the next came five minutes later. It now takes the keys, and asks again.

## Cost

A capped tablet spends a few handshakes on each rotation.

## Test

`TestACentralCapKeepsNoTabletFromTheOriginsKeys` in tablet, which failed with the capped client as the keys' source, and `TestACheckInFollowsARotationThatItIsTheFirstToMeet`, which failed before.
