# Writes of chunks and packs waited for a hung disk for ever

Found by a model that read which calls to the disk the linter's rule left out.

## How it showed

At a site, a fill whose write hung kept its connection, its room, and its claim on the backhaul. At a voter, each upload whose write hung kept a thread, with no bound but on their bytes, and healing or a sweep stood still with it.

## Fix

Both go through a `diskcall.Guard`. The work is in what a write does when it lands after all.

- A site gives up after 15 s, and frees the chunk's blocks. All its writes have one key, so no other chunk reaches those blocks before the late write has ended.
- A voter gives up after a minute without progress, and has at most 32 writes under way. A late pack is removed: nothing counts its copies, so a purge would miss them.
- Closing either store waits for late writes, which could otherwise land among the next run's.

The 10 s of a voter's reads would be too short here. A pack's sync shows no progress, and a slow disk that is busy takes longer.
A site's commit is still only timed. One task makes it, and no later commit may overtake it.

## Test

`TestAWriteThatHangsIsGivenUpAndSpoilsNoLaterChunk` and `TestWritesThatHangAreGivenUpAndLeaveNoPack`.

## Cost

Medians of three runs in turn with c202f09c, on a busy machine. A site pays about 4 µs for each write of up to 64 kB. The packs' differences are within the runs' spread.

| | before | now |
| --- | --- | --- |
| `BenchmarkFill`, small chunks a second | 49,700 | 40,900 |
| `BenchmarkPut` of 12 kB objects, MB/s | 855 | 789 |
| The same of 3 MB | 913 | 867 |
