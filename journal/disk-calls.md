# One guard for calls to a disk

## Problem

Independent fault tests hung a track table, a node's index and a serving node's cache. Each took out its whole daemon: requests kept their seats, and at a site 326 threads. Four guards existed, each private to the read that it was written for.

## Options

| Option | Outcome |
| --- | --- |
| A guarded file system under everything | Not built. A read that is left behind still owns its caller's buffer, so every chunk would be copied once more |
| A timeout alone | Not built. Each request would wait it out, and leave a thread |
| A guard around a whole call that owns what it uses | Chosen: `diskcall.Guard` |

A guard has a patience and a number of turns. A call names a key, and while it hangs no other with that key begins. So one bad file is waited for once, and a late write overtakes nothing. A deletion that is refused would leave purged bytes behind, so `Insist` puts it off instead.

## Cost

A read of 12 kB through the index takes 67 µs (62 to 70), against 58 (54 to 60) at c202f09c. Those are five runs each of `BenchmarkReadThroughTheIndex`, in turn, on an idle machine with 32 cores.

## What is left

The older guards, of packs, outlines, and a site's chunks and blobs, are not moved onto it, and the tablet does not use it. No linter refuses an unguarded call, and no test goes through every kind of file in a daemon's folder.
