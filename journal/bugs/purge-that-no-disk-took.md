# A purge that no disk took was forgotten at a restart

Found by a model that read the code.

## How it showed

A site whose disk was read-only or hung at a purge restarted while cut off, and honoured that version's passes again.

## Cause

The ledger had one file, on that disk.

## Fix

While the file lacks a purge, a spare copy is kept among the machine's temporary files, [as for revocations](revocation-that-no-file-could-note.md).

A power cut still loses it, and leaves the machine just as one that was off at the purge. Neighbours can't help, since a site has their addresses only from the origin. Tablets have no list of purges, and none is signed.

Such a site [no longer confirms the change](site-confirms-what-it-has-not-saved.md), so the command names it.

## Cost

At each purge, a small file in memory until the disk has it.

## Test

`TestWhatNoFileCouldNoteOutlastsARestart` in internal/api/withhold.
