# How an access point stores chunks

## The problem
The store must never name a chunk that a power cut has torn, must open 66,667 chunks within 2 s, and
must keep working on a full disk. A drill adds a fourth need: 1,000 stores on one disk take 900,000
small chunks before the run can begin, and that disk was known to manage 3,000 to 4,400 synced small
files a second.

## A file for each chunk, against one file and an index
The files got their best form: written in batches of 100, synced, renamed, and one sync of the folder
for each batch. That version is `internal/store/files_test.go` in commit 4a2e74b. It is only the write
path, not a whole store. 100 stores filled 900 chunks of 12 kB each at once, the two designs in turn,
on a shared 32-core machine:

| design | chunks a second, three runs | 900,000 chunks would take |
| --- | --- | --- |
| a file for each chunk | 15,600, 15,500, 16,600 | 57 s |
| one file and an index | 72,900, 59,300, 57,800 | 15 s |

The files did better than the known figure suggested, since concurrent syncs share a journal commit.
They would still have used the whole minute that filling was meant to take. One file won on speed,
and on something that matters more: a full disk. Freed space inside the file needs no new block, and
the two index files are grown ahead of need, so deleting and switching placement work with no free
byte at all. With a file for each chunk, the switch needs a new file just when none can be made.

The costs: an allocator of 100 lines, a file that never shrinks, and chunks that `ls` can't show.

Not built: fixed slots, since real chunks are of uneven size; and bbolt for the index, since it
can't run on the disk model, and the crash tests were the point.

## Decisions inside it
- **Spare chunks are not in the index.** They cost no sync, and a restart forgets them. They were
  pulled for vehicles that will be gone by then.
- **The holder's state is a record of the index**, so a switch is ordered with the chunks around it.
- **Damage against a torn write.** A log that stops at its first bad frame treats a flipped bit as a
  power cut, and goes back to a state whose space has been used again. So a seal follows each synced
  frame, and a bad frame with a successor is damage. The next frame overwrites the seal, because a
  seal that was left in place could be lost while the frame after it survived.
- **A failed sync condemns every chunk written before it**, also those still arriving. Linux may drop
  those pages and report the next sync as a success, and the disk model does the same.
- **A rollback of the whole disk can't be seen from the disk.** The store first had a commit counter
  for the origin to compare. It was removed when reports became whole states: a rolled-back access
  point reports what it now has, and serves its old share under the old number, which is honest.

## Memory
The daemon first peaked at 63 MB under ten times its load, and at 71 MB with far deadlines. The
binary then grew, and its pages came to 24 to 26 MB of that.

| tried | result |
| --- | --- |
| a 40 MiB limit on Go's memory | Wrong. The live heap passed it, and the collector ran 35 times a second. On a very busy machine the verdict p99 went to 352 ms, tablets gave the access point up 290 times, and the peak was 90 MB all the same. Removed in 62b513a |
| no limit, 20% garbage | 98 MB with a profiler on, 33 ms, no failure |
| tracks cached on the disk; 16 kB radio pieces, since HTTP/2 keeps a buffer of that size for each connection; two cores; a shorter queue | 71 MB |
| index entries of 80 bytes in place of 120, and 10% garbage | 68 to 70 MB |
| 8 kB pieces, no tables of HTTP/2 headers, no slack in lists | 65.4 MB, and 67.6 with far deadlines (57e9790 and later; one run, on a busy machine). The program's pages had meanwhile grown to 28 MB |
| telling the kernel to unmap the program's pages after start | 12 MB less resident. Not kept: those pages are clean, and the kernel can take them anyway, so it would change the figure and nothing else |

That still misses 64 MB. The live heap is about 13 MB with no tablet and 21 MB with 250. A profile put
the server's end of a connection at 19 kB, nearly all in net/http and crypto/tls, and found nothing of ours left to cut.

A binary with only the access point in it is the real form of that last saving. A trial build of one peaked at
46.1 and 47.3 MB under the same loads (one run), of which 11 MB were its pages. So the miss is the price
of one binary for every part, and a second binary would end it.

The unmapping was then put in after all (d878ef1), and the documented peak fell to 55 to 57.5 MB with nothing
gained. It is gone again, and `roadside-ap` is that second binary: 46.3 to 49.1 MB under the same loads (11cafd3, three runs).
