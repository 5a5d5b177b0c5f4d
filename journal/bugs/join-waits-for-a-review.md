# Joins and pings waited for the review of a share

Found by `BenchmarkLadders`, [in the work on memory](site-passes-64-mb.md).

## How it showed

With the fullest share and releases back to back, a busy site held its lock for 0.3 to 0.5 s about every 2 s, and tablets took it for silent.

## Cause

Each saved order had all copies compared with three shares, under the one lock that pings, hellos and verdicts take.
Timing the holder's other calls showed a longer one of the same kind: a report lists the verified part of the pending share, when the origin asks for that.

## Fix

Both now run without the lock. The review shares the list of stored chunks with the holder, which copies it only if it must change meanwhile, and then reviews again.
The keeper settles its fills after the review, or nearly every review of a filling site would be outdated.

| under the lock, in ms: the least of 20 runs, with 1,100 lanes in the city of `BenchmarkOrder` | before | now |
| --- | --- | --- |
| ending a save | 27.5 | 4.5 |
| the list for a report | 38.1 | one copy of the stored chunks' IDs |
| encoding the state | 2.0 | 2.0 |

I chose not to have the review rest, as reading a table does. It would put each switch off four times as long, and a tablet with the newer placement gets no placed copy until then.
`BenchmarkLadders` was not run again, since the machine was too busy for its joins to mean anything.

## Test

`TestATabletJoinsAndIsServedWhileAShareIsReviewed` replaces the known issue's test. That one held up the history's record at the review's end, which stays under the lock, since it must be in order with losses.
The new one holds up the review itself, and also asks for a chunk. `TestDoneDoesNotRepeatAReviewThatHasRun`, `TestAReviewBesideOtherCallsEndsAsOneAfterThem` and
`TestAReportTakesAListThatWasMadeAheadUnlessAChunkHasBeenLost` cover the holder.

## Cost

The copy for a report is 2 MB with the fullest share, and lasts while the list is made. Damage and a full disk [were left for later](damage-reviews-a-share-under-the-lock.md).
