# A backup and a scrub of 50 TB

A backup made one request for each chunk, read all that it held each night, and never shrank. A scrub took 11.6 days, though a title lives 5.3, and began again at each start.

Reading everything was itself a [fix](origin-damage.md): a backup had called a damaged folder good. To trust earlier runs would undo that.
So a run reads as much old data as it has copied, and at least 10 GB, least recently read first. Its time follows the night, a small backup is still read whole,
and the real one is read within five nights. It says what it left unread.

`--keep` sweeps with the origin's own holds. It decodes every kept manifest, which by arithmetic is 3 minutes of a core beside the hours that a night's 10 TB take.
It spares a snapshot with titles that the origin has lost, since a nightly job would otherwise finish what a restore from an older backup began.

The scrub's default rate now follows the catalogue: 200 MB/s at 50 TB. None of this was timed at that size.
