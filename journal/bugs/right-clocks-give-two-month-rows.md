# The same viewing was in two months' exports

Found by an independent fault test on the real programs, by a model.

## How it showed

On a month's last evening a tablet restarted in mid-film, and sent its time the next morning. With both clocks right, 40 s of viewing came to 76 s in the two exports.

## Cause

A tablet doubted its clock unless this run had made a look-up, which neither a resumed view nor a leased one does. It also went on from that look-up by a clock that stands still in a sleep.
And a row of two months was in the exports of both.

## Fix

A clock is doubted only on a sign that it is wrong: it differs from the origin's, before or after the viewing, or it is earlier than a time that the origin's had passed by a lease or an earlier run.
Each answer over cellular tells the origin's time, by its `Date`, and the tablet goes on from there by the time since the boot.

A row of two months is in the export of the origin's month alone. The other month may have been paid for, or be years off.

## Cost

A clock that is behind for a whole run which hears nothing of the origin, yet is after the last time that was heard, and is right at the next start, now passes for right.

## Test

`TestAClockIsDoubtedOnlyOnASignThatItIsWrong` and `TestAnyAnswerOverCellularTellsTheOriginsClock` in tablet, and `TestTimeOnWhoseMonthTheClocksDisagreeIsShownApartInOneExport` in internal/rollout/fleet.
