# One guard for calls to a disk

## Problem

Independent fault tests hung a track table, a node's index and a serving node's cache. Each took out its whole daemon: requests kept their seats, and at a site 326 threads. Four guards existed, each private to the read that it was written for, and each new feature added calls that had none.

## Options

| Option | Outcome |
| --- | --- |
| A guarded file system under everything | Not built. A read that is left behind still owns its caller's buffer, so every chunk would be copied once more. Only a site's blobs are read that way |
| A timeout alone | Not built. Each request would wait it out, and leave a thread |
| A guard around a whole call that owns what it uses | Chosen: `diskcall.Guard` |

A guard has a patience and a number of turns. A call names a key, and while it hangs no other with that key begins. So one bad file is waited for once, and a late write overtakes nothing.

| call | for |
| --- | --- |
| `Get`, `Do` | Most uses |
| `Insist` | A deletion. One that is refused would leave purged bytes behind, so it is put off |
| `Follow` | A long read, which has hung only when no byte comes, or one whose caller may leave |
| `Reader.Read` | A file that never changes. What a late read brings goes to the next |
| `Try` | A cache. While any call hangs it waits a fortieth as long, or each new file of a dead disk would cost its request 2 s |

A `Timer` only measures, for a daemon's verdict on its disk as a whole. Sites and voters each had their own.

## Keeping it so

The linter refuses `os` and `durable` calls in the daemons' packages, except in the files that `.golangci.yml` lists with the reason. It can't see whether a call in such a file is inside a guard. test/disks covers that: it [spoils each kind of file in turn](disk-kinds.md).

## Cost

A guarded call takes 2.7 µs. A read of 12 kB through the index takes 51 µs (48 to 57), against 39 (38 to 49) at c202f09c. Those are three runs each of `BenchmarkReadThroughTheIndex`, in turn, on eight cores of a loaded machine. Whole sends at a site and a tablet were not timed.

## What is left

The ledger of revocations keeps its own wait, since its write must go on and be followed by the newest list, where a guard would refuse that. A site's writes of chunks are timed and not guarded: they are streamed from the backhaul, and a pull that lags starts again in memory.
