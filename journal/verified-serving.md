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

## What is left
HTTP/2, which tablets use, stays under 5. Each frame passes between three goroutines, and nginx too
is a quarter slower on it. Larger frames would help, and would cost memory on every connection. A
radio carries 0.15 Gbps, so memory was preferred.
