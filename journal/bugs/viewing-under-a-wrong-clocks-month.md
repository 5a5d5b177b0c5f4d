# Viewing was filed under a wrong clock's month

Known from reading, by a model.

## How it showed

With the leader's clock in an earlier month, or over a year ahead, all time went to that clock's month for good. A tablet whose clock was up to a year behind was believed,
since its claim had the very bytes of one that comes late.

## Tried

| rule | result |
| --- | --- |
| The origin's clock is right | The first form of this bug |
| The tablet is believed if the origin's clock has shown that month before, by its marks' days | Shipped for a while. It was a guess: an origin that had always been behind, and a tablet that was behind, were still filed wrongly without a word |
| Hold a statement back until the clocks agree | A wrong tablet's time stays out of the totals for as long, and is then filed wrongly too |
| Show apart all time that arrives in another month | Right, but each month's last minutes, and every tablet that was offline, would be in doubt |
| **The claim carries the tablet's clock. Time is shown apart unless the months or the clocks agree** | Chosen |

The wrong belief was that one of the two clocks had to be picked. Neither has: the operator sees both months, and knows which machine was wrong.

A clock may be put right between the watching and the sending. The first answer was to send the clock as it would have been without being set, which misses one that is set while the tablet is stopped.
Now each count is held against the origin's time at the last look-up, moved on by the monotonic clock. If they differ, or this run has had no look-up, the meter is marked in the spool, and its claims have no clock.

## The form of a row

A fourth column would have had scripts that sum by month take doubtful time for sure, and a row under each month would count it twice. So the month's cell has both, and no column changes.

## Storage

Months' blobs are as they were. Doubtful time has one more blob for each of the origin's months. One for each pair would let a tablet make 120,000 of them, each with a key in etcd's one value of settings.

## What is left

Two clocks that are wrong alike pass for right. A tablet or access point of the release before sends no clock, so its late time is shown apart.

## Test

`TestTimeCountsInAMonthOnlyIfBothClocksAgreeOnIt` in internal/viewing, and `TestTimeOnWhoseMonthTheClocksDisagreeIsShownApartUnderBoth` in internal/fleet. `TestAClockThatWasWrongStaysInDoubtAfterItIsPutRight` is in tablet. They replace three tests of the guesses.
