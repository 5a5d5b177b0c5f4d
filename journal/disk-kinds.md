# Spoiling each kind of file in turn

## Problem

Each fault test hung one file, and each fix guarded that one. The next features added files that nobody had hung.

## Options

| Option | Outcome |
| --- | --- |
| Fakes behind each package's interface | Kept for single rules. They can't show a call that goes round the interface |
| A named pipe in a file's place | It hangs only an open, and a save renames a new file over it |
| A list of the kinds, kept by hand | It would go stale as the guards did |
| The shipped program on a FUSE file system, which notes each file that is written | Chosen: test/disks |

A survey uses each daemon until no new kind turns up. A kind is a path with its numbers, IDs and hashes taken out. Each of the 50 or so, and each whole folder, then gets a town of its own, where it hangs, fails and is full in turn, during a publish, a purge, a revocation, a change of settings and clients' requests. Then the daemon is started with it hanging, and with it failing. In the other order, a start deleted the index that failed, and the next had nothing to hang.

Each daemon is also surveyed after a step of a rotation, and origin nodes with a bucket and with an outside etcd. Only the kinds that are new there are tried there, which adds six towns.

An aged voter adds five more. It scrubs all the time, has lost chunks, and has been stopped in order, which gives its index a table. During each fault it must count two further losses. A restore's files are gone once a node serves, so a test of their own fails and fills each kind during a restore, and spoils `restore.cbor` at the first start.

A reading of every write in the daemons gave the kinds that all this still missed. Five more variants meet them:

| variant | kinds |
| --- | --- |
| A voter that stores forecasts | `blobs/*.pack` and its partial file |
| One that has lost some | `scrub.blobs`, `lost.blobs`, `verdicts.blobs` |
| One whose film has moved into a bucket's pack | The tables and the log of `bucket-index/` |
| A site with an open catalogue | `catalogue` |
| A tablet with a stock and a cleared history | A stocked chunk, `bookmarks.id` |

Some files are written only at one turn in a daemon's life, so tests of their own spoil them then: an index's table at a stop, `restore.attempts` and `restore.incomplete` in a restore of a damaged backup into a bucket, `era.N` at the next start, and a tablet's `passes` and `ban` at a rotation and a revocation.

A new kind gets the strictest rule: the daemon must serve and start without it. The test's table of roles lists the exceptions. Under every rule an answer must come within 30 s, no bytes may be wrong, and the daemon must recover.

## What it found

- A site whose index hung said that it was ready for as long as we watched, 93 s. A commit first reads the index and the stamp, and only its writes were timed.
- A site never started if `settings`, `ap.pem.token` or a file in `blobs/` hung. It now does without them.
- Starts waited in silence for the revocations and the origin's time. They still wait, since a stall must not make a daemon forget those, but now log the file.
- A voter [froze whole when a page of etcd's database hung](bugs/hung-page-of-etcd-freezes-the-node.md), and [did not say that its `member.json` hung](bugs/hung-state-file-is-not-named.md).
- A site whose `keys` hung [followed no further step of a rotation](bugs/hung-keys-file-stops-a-rotation.md). Starts waited in silence for `keys` and `witness`, and now log the file.
- A site whose `catalogue` hung [neither started nor filled](bugs/hung-catalogue-file-stops-a-site.md), and a restore whose note failed [could not be run again](bugs/restore-refused-after-its-note-failed.md).
- A node that started with a table of its bucket's index hanging [held up reads](bugs/hung-table-of-a-buckets-index.md).
- The test's own purges deleted nothing, since their titles were live, so no daemon wrote `purges`. It now withdraws them first.

## What is left

The survey finds only what its workload makes a daemon write. It does not meet:

- etcd's snapshots, which take a long life or a node that is far behind
- what a daemon makes only once another fault has struck: `crash.log`, `index.N.dead`, `revocations.outdated`, `revocations.behind`, and the spare copies in the temporary folder
- the `viewing` of an earlier release's tablet

An index's table is read at the start and is then in memory, so its reads hang and fail only there. Changes of names never hang, since the kernel holds the folder's lock over them.
