# Verifying before the first byte, at speed and in little memory

## The problem
A chunk must be verified before its first byte is sent. Holding each 3 MB chunk in memory would take
the whole 64 MB with twenty sends under way, so the store reads a chunk twice: once to verify it, and
again, piece by piece, to send it. The second read is checked against a tag of each piece from the
first, or a bit that flipped in between would go out unseen.

The first version hashed with SHA-256 on every send, and served 3.9 to 4.3 Gbps a core, against a
target of 5. nginx, which verifies nothing, served about 7 on the same machine. SHA-256 runs at
10 Gbps, so even nginx plus a hash would give about 4.1: no tuning around the hash could get there.

## Options
Three runs each, in turn, on a quiet 32-core machine, over TLS.

| design | store alone, MB/s | HTTP/1.1, Gbps a core | HTTP/2 |
| --- | --- | --- | --- |
| SHA-256 on every send, and a system call for each TLS record (b79e869) | 1,136 to 1,179 | 3.9 to 4.3 | 3.0 to 3.1 |
| a keyed fingerprint after the first SHA-256, and records batched (efd3404) | 1,691 to 2,490 | 6.6 to 6.7 | 4.1 to 4.6 |
| the same, on the first read after a start | | 4.0 to 4.3 | 2.7 to 3.2 |

The two changes were measured only together, apart from the store's own column.

A stored CRC would have been faster still, and was not built: it is weaker than the hash that it
stands in for, and anyone at the disk can forge one. Remembering that a chunk was good a moment ago
was ruled out too, since that sends bytes which were never checked. The fingerprint is a GMAC, under
a key that lives only in the process, of bytes that have passed SHA-256. Every byte is still read
and checked before each send.

On a busy machine the change first seemed to gain nothing (2.8 against 2.9 Gbps). A profile showed
that the benchmark's short run was partly first reads. It now reports those apart.

## HTTP/2
It stayed under 5, and larger frames were thought to be the cure. A profile showed time in `select` and in
reading from the connection. The benchmark's client read 8 kB at a time, and Go's HTTP/2 client sends two window
updates for each read. A tablet reads straight into the chunk's buffer. With such a client (3ddb28c) the same
serving code gave 5.0 to 5.4 on a quiet machine, against 3.7 to 4.1. nginx gains more. So the target is met by
measuring what tablets do, and not by a faster server.

These were then tried, three runs each in turn, on a busy machine. None was kept.

| | Gbps a core |
| --- | --- |
| as it is, with 64 kB frames | 4.6, 5.0, 6.8 |
| 128 kB frames, reads and batches | 4.5, 5.6, 5.3 |
| 256 kB | 5.0, 4.9, 4.7 |
| no batching of TLS records | 4.5, 5.1, 4.1 |
| a heap that may double between collections | 6.0, 6.4, 5.3; the memory isn't there |
| no check of the second read | 5.8, 8.3, 5.8; it could send unchecked bytes |

Reading and checking each chunk twice is 41% of the time, the socket 22% and TLS's cipher 15%.

## Memory
At ten times the load the process peaked at 65 to 67 MB, and 26 of them were the binary. Go sets up every
package at the start, etcd's too, and the kernel maps 64 kB around each page that this touches. A binary with only
the access point took 47 MB, but the product was one binary. So for a time the access point told the kernel to drop its program's
pages once it has started (d878ef1). Those that it used came back, and came to 16.5 MB. The others were clean pages,
which a small box could have reclaimed anyway, so the gain was in the figure alone. `roadside-ap` has replaced it.

## Earlier runs of the serving benchmark

Gigabits for each second of processor time, over HTTP/1.1 and HTTP/2. On a quiet machine at 11cafd3, before the access point measured each tablet's link, it sent 10.4 to 11.0 and
9.0 to 9.7 (first reads 6.0 to 6.7 and 5.8 to 6.1), and nginx 12.2 to 13.1 and 11.8 to 13.3. Measuring links took HTTP/2 from 4.9 and 5.7 to 4.1 and 5.0 on a noisier machine, in runs taken in turn.
A client that read 8 kB at a time got 3.7 to 4.1 (33f0191) where a tablet's way of reading got 5.0 to 5.4 (571a419), since it sends many more window updates.

On a shared machine the benchmark failed with `radio-busy`, at 1d9dda6 too. We take a client that has waited for a core to look like a crawling link. It now asks again.

At 1b4b99c a tablet that read 20 chunks of 3 MB peaked at 31 MB as `roadside-tablet`, and at 55 MB as `roadside`.

## The checks as they stand

A chunk is stored only if it matches the SHA-256 in its track, and tracks come only from the origin.
Before the first byte of any send, the whole chunk is read and checked again: by SHA-256 the first
time after a start, and from then on by a keyed fingerprint of the bytes that passed it. Each 64 kB
piece is checked once more as it goes out. A scrub checks one copy a second, which is a full disk in
19 hours, and all of them quickly once any damage is found.

Damage is found only by reading, so a damaged copy can be offered until then. It is never sent.
A copy is deleted only if its bytes are wrong or missing, or if it can't be read for a minute while others can.
