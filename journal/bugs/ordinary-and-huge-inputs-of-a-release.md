# A disk's own folders failed a release, and huge inputs got no quick refusal

Found by an independent test of publishing.

| input | what happened | rule now |
| --- | --- | --- |
| A distributor's disk, with `lost+found`, `System Volume Information` and `$RECYCLE.BIN` | Each was a title that failed, so the exit status was 1 | Folders with the names that systems use are passed over, unless they hold a playlist. Any other folder without one still fails, since it may be a title that was not copied |
| A PNG poster of 7 MB, with 192 million pixels of 16 bits | The publisher ran out of memory. Only pixels were bounded | The bound is 600 MB of memory, by depth, interlacing and progressive coding, and one poster is decoded at a time |
| A huge `.ffconcat` list | ffprobe opened its files first | It is read first, and may have 10,000 files. Text of over 16 MiB is refused unread |
| A huge `--translation` | It was read whole | It may have 1 MiB |
