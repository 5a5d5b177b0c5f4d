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

A survey uses each daemon until no new kind turns up. A kind is a path with its numbers, IDs and hashes taken out. Each of the 50 or so, and each whole folder, then gets a town of its own, where it hangs, fails and is full in turn, during a publish, a purge, a revocation, a change of settings and clients' requests. Then the daemon is started with it failing, and with it hanging.

Each daemon is also surveyed after a step of a rotation, and origin nodes with a bucket and with an outside etcd. Only the kinds that are new there are tried there, which adds six towns.

An aged voter adds five more. It scrubs all the time, has lost chunks, and has been stopped in order, which gives its index a table. During each fault it must count two further losses. A restore's files are gone once a node serves, so a test of their own fails and fills each kind during a restore, and spoils `restore.cbor` at the first start.

A new kind gets the strictest rule: the daemon must serve and start without it. The test's table of roles lists the exceptions. Under every rule an answer must come within 30 s, no bytes may be wrong, and the daemon must recover.

## What it found

- A site whose index hung said that it was ready for as long as we watched, 93 s. A commit first reads the index and the stamp, and only its writes were timed.
- A site never started if `settings`, `ap.pem.token` or a file in `blobs/` hung. It now does without them.
- Starts waited in silence for the revocations and the origin's time. They still wait, since a stall must not make a daemon forget those, but now log the file.
- A voter [froze whole when a page of etcd's database hung](bug-hung-page-of-etcd-freezes-the-node.md), and [did not say that its `member.json` hung](bug-hung-state-file-is-not-named.md).
- A site whose `keys` hung [followed no further step of a rotation](bug-hung-keys-file-stops-a-rotation.md). Starts waited in silence for `keys` and `witness`, and now log the file.
- The test's own purges deleted nothing, since their titles were live, so no daemon wrote `purges`. It now withdraws them first.

## What is left

The survey finds only what its workload makes a daemon write: not the notes of the blobs' shelf, whose code is that of the titles', nor a bucket's index tables, `restore.attempts` or `restore.incomplete`. Changes of names never hang, since the kernel holds the folder's lock over them.
