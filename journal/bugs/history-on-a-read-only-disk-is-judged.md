# A history that a read-only disk had cut short was judged

Known from [an earlier fix](full-disk-cuts-a-history-short.md), by a model.

## How it showed

In a test, a disk refused one record and its mark, and then took writes again. The history read as whole.

## Cause

The mark was tried once, and the loss was told of only at an orderly stop.

## Fix

The loss is logged at once, and the mark is tried again with each later record and at the end.

A disk that stays read-only, or a power cut, still leaves the very bytes that a kill does.

| what would tell them apart | why not |
| --- | --- |
| End the process when it can neither write nor mark | An access point would stop serving for the sake of its log |
| Sync each record | Appending 100 bytes took 0.4 ms with a sync, and 1 µs without, on a busy machine. A tablet records under its lock, so a slow disk would stall films |
| Refuse a run with no closing line that is followed by one of another boot | It would refuse every drill that resets a machine, whether or not anything was lost |

## Cost

None.

## Test

`TestALossIsMarkedOnceTheDiskTakesWritesAgain` in internal/model/history, and `TestKnownIssueAHistoryOnADiskThatStaysReadOnlyLooksWhole` for what is left.
