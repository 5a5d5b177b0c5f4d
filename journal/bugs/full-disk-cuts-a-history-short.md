# A history that a full disk had cut short was judged

## How it showed

`TestUnattendedRunIsScored` failed once with 89 violations of "honest offers", and once on "a prompt no", and then passed 14 times.
The machine was overloaded, and its disk was full for about three minutes. That run's records were not kept, so its cause is inferred from these:

| the same test | 04da27c | before the fix | after it |
| --- | --- | --- | --- |
| six at once on two cores: runs with a dishonest offer | 0 of 6 | 0 of 18 | not run |
| the same: runs that break "a prompt no" | 6 of 6 | 18 of 18 | not run |
| on a tmpfs that is full for 1 s from the first stored chunk: dishonest offers | 16, 51 and 76 | 5 (one run) | refused, 3 of 3 |

Each run with such offers also had one activation "before a share was verified". A disk that filled 0.5 s or 2 s later went unnoticed.
At 5 s it hit the drill's own history, whose error was reported.

## Cause

A writer stops at its first error, and tells of it in `Close`. A drill ends its nodes by killing them, so nobody was told.
The access point went on to fill, verify and offer its share, while its history ended, at a line's end or in a torn line, just as after a kill.
The checker saw tablets' offers with no `stored` before them. A lost `collected` could as well have hidden a real breach. Traces, from which scores come, had the same fault.

Two guesses were wrong. A kill loses nothing, since an event is written before its effect. And no stall put a `stored` behind its offer: offers come from the holder, which records as it adds.
"A prompt no" is another matter: with too little processor time the verdicts [really are late](../../docs/performance/drills.md).

## Fix

The loss is marked in the file, at once and without needing room, and the readers refuse a marked file.
A history grows by a hole of one byte, which reads as zero and outlasts later runs. That worked on a full tmpfs and a full ext4.
A trace is binary and of one run, so it is cut down to a part of its header.

Not chosen:
- Ending the process: an access point would stop serving for the sake of its log.
- A closing line: killed nodes write none, and kills are what drills test.
- Numbering the lines and writing on: a lost tail still looks like a kill.
- A file beside it: a full disk may refuse that too, and a copy of the history would lack it.

## Test

`TestAHistoryThatAFullDiskCutShortIsRefused` and `TestATraceThatLostEntriesIsRefused`.

## What is left

A file that can't be lengthened either (a read-only or dead disk, a limit on file size) gets no mark, and a machine that loses power may drop an unsynced tail.
An `--activity` log still tells of a loss only when its program ends.
