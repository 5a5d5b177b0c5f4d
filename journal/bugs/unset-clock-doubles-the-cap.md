# A clock that was not set doubled the cap, and viewing time

Found by an independent test of the tablet, by a model.

## How it showed

- `unset-clock-doubles-the-cap`: a tablet spent its cap in 1970, and again once it had the time.
- `origin-unset-clock-repeats-viewing`: an origin that started in 1970 counted 24 s there, and again in the true month.

## Cause

Cellular went to a guessed month, and stayed there. The origin stamped a meter's mark with its own day, and dropped marks by their age.

## Fix

Cellular is counted apart until the clock is set, and then goes to that month.
An origin whose clock is not set goes by the tablet's month, and refuses the claim for now if that is not set either. A mark is dropped only to make room.

## Test

`TestCellularThatWasSpentBeforeTheClockWasSetCounts` in tablet, and `TestAnOriginsWrongClockRepeatsNothing` in internal/viewing.

## Cost

Old marks stay until there are 262,144 of them. An origin whose clock is set, but wrong, still files time under its own month.
