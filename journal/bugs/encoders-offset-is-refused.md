# DASH with an encoder's offset was refused

Found by an independent test of publishing.

## How it showed

A `presentationTimeOffset` of 21 or 80 ms on one stream refused a film that the release before took.

## Cause

[The fix for two clocks](dash-offsets-put-sound-out-of-step.md) allowed only 15 ms.

## Fix

Offsets may differ by as much as edit lists may, which is 0.125 s.

## Cost

Such a film is out of step by that much, as before.

## Test

`TestAnEncodersOffsetInOneStreamOfDASHIsKept`.
