# A backup and a scrub of 50 TB

A backup made one request for each chunk, read all that it held each night, and never shrank. A scrub took 11.6 days, though a title lives 5.3, and began again at each start.

Reading everything was itself a [fix](origin-damage.md): a backup had called a damaged folder good. To trust earlier runs would undo that.
So a run reads as much old data as it has copied, and at least 10 GB, least recently read first. Its time follows the night, a small backup is still read whole,
and the real one is read within five nights. It says what it left unread.

`--keep` sweeps with the origin's own holds. It decodes every kept manifest, which by arithmetic is 3 minutes of a core beside the hours that a night's 10 TB take.
It spares a snapshot with titles that the origin has lost, since a nightly job would otherwise finish what a restore from an older backup began.

The scrub's default rate now follows the catalogue: 200 MB/s at 50 TB. None of this was timed at that size.

## The rules as they stand

- Each backup [again reads all](bugs/backup-succeeds-without-reading-itself.md) of its snapshot. With `--reread`, it reads in turn: as much as it has copied, and at least that much (with 64 kB added for each chunk). It says how many versions it did not get to. With a fifth new each night, all are read within five nights. If the origin has lost an object, it saves the rest, names the title, and exits 1.
  It also says if no leader could save the last minutes' viewing time, which tablets then still have.
- The folder keeps every snapshot in `snapshots/`, and the latest also as `snapshot.cbor`. `restore` takes the latest, and says if another holds titles that this one lacks,
  as after a salvage. Take that one with `--snapshot snapshots/NAME`. `--keep` spares such a one until you delete it.
- A restored origin is in a higher **era**, taken from the clock, so tablets and access points accept
  its placement numbers. It is also above that of the last restore from the folder, and of the last restore or salvage that `origin.pem.era` notes beside the keys or `v1/era` in the bucket, and at least `--era`. A clock that is behind the backup is refused. Stop the old nodes first.
