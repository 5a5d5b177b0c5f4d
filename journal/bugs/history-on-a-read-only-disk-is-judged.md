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

## The second fix

The bytes can't tell, so `check` now refuses unless something else can. A run's first line names the machine's boot, and an orderly stop writes a closing line. A loss that can't be marked leaves an empty file in `/dev/shm`.
A run with no closing line is judged if that boot still lasts and there is no such file: the kernel then has all that was written. Otherwise `check` exits 1, and `--killed` is the operator's word.

- To refuse every run with no closing line was simpler, but fault tests kill processes all the time, and their scripts would all have needed the flag.
- A file in memory that vouches for a run until it loses a record would fail safe. But each killed process would leave one, and a drill kills hundreds.

The closing line has the format's key, so that earlier readers take it for the start of an empty run.

## The third fix

An independent test made `/dev/shm` read-only, as a hardened container does, and then shut the disk down. `check` passed a history that lacked a publish: it took the absence of a note for proof. A tidied or private `/dev/shm` would have done the same.

So the design that we had turned down was right. The note is now made at the start, and vouches for its run while it is empty. A loss lengthens it through the open file, which needs no room. A run with no note is in doubt, and so is one of release 5, which has no name.
A breach in a history that is in doubt is still printed, with that doubt.

## Cost

The histories of killed processes need `--killed` on another machine, after a reboot, or if an earlier release wrote them. Each killed process leaves an empty file in `/dev/shm` until the next boot.

## Test

readonly_test.go in internal/model/history, and `TestAHistoryThatMayBeCutShortIsJudgedOnlyOnTheOperatorsWord` in internal/cli.
