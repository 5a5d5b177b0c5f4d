# Reading a chunk once, as it is sent

## The problem
A site read each chunk twice: wholly, to verify it before the first byte, and again to send it, with a keyed fingerprint each time ([verified-serving](verified-serving.md)).
The benchmarks read from the page cache on a 64-bit processor, where that is nearly free. From a disk of 35 MB/s the radio stood idle for 86 ms before each chunk.
Without AES instructions the fingerprint is Poly1305, and the two of them took 71 of a send's 179 instructions a byte on MIPS. After each start, every chunk's first send took a SHA-256 too.

A piece can go at once only if something that was known beforehand vouches for that piece.

## Options
| | why not |
| --- | --- |
| Verify the next chunk while this one is sent | Both passes stay. An urgent request still idles the radio, unless the scheduler learns which chunks are open |
| Send as it is read, and hold the last piece back until the hash is right | Wrong bytes leave the site |
| Tags in memory | 24 MB for a full disk, of 64, and none for 19 hours after a start |
| Tags in the unused end of a chunk's last block | One chunk in eleven has no room, and a released disk's chunks would have to be written again |
| Tags in the index | A new format, and the index is read wholly at each start |
| **Tags in a file of their own, which is only a hint** | Chosen |

None but the last was built. The file has a byte for each block of the chunk file, so it needs no allocation, and is 49 MB beside 200 GB. Nothing syncs it.
A tag is seeded with the chunk's hash and the piece's number. So no order of writes matters: a tag that is missing, torn, stale or another chunk's doesn't match, and then SHA-256 decides as before.
The scrub writes the tags of a released disk within 19 hours, and the release before ignores the file.

| MB/s, for a piece of 64 kB, on a busy machine | amd64 | 386 | MIPS, emulated | ARMv7, emulated |
| --- | --- | --- | --- | --- |
| SHA-256 | 1,560 | 186 | 92 | 34 |
| the keyed fingerprint | 4,300 | 226 | 170 | 81 |
| CRC-32C | 22,000 | 1,970 | 1,000 | 940 |
| XXH64 | 13,200 | 1,150 | 1,390 | 550 |

XXH64 was taken for its 64 bits, and since a seed changes more than a constant, which is all that it does to a CRC.

**What is given up.** The fingerprint's key kept somebody at the disk from aiming at it, and a tag has no secret. But the index, with the hashes, is on the same disk and has none either, so that person could always
forge a chunk for the next start. Tablets check every chunk against the signed manifest. Damage late in a chunk is now found in mid-send, and the request is withdrawn after the right bytes before it.

## Results
`ONLY='Router$/disk' bench/router.sh`: 25 tablets on a radio of 150 Mbps, and a disk of 35 MB/s whose cache is dropped every 2 s.

| | Mbps in time | verdict p99, ms | in 32 bits on a quarter of a core | its verdicts |
| --- | --- | --- | --- | --- |
| aa21c153, three runs on a quiet machine | 79, 75, 74 | 751 to 753 | 64, 62, 36 | 211 to 520 |
| tags alone, in turn with those | 104, 96, 98 | 361 to 506 | 96, 102, 88 | 112 to 286 |
| and our own reading ahead, with the [new sending](sending.md): one run, on a busy machine | 145 | 23 | 127 | 73 |

I expected the tags to be all of it. They were not, since this machine's kernel reads 8 MB ahead, which runs on through two other chunks, and a first piece waits behind that.
Routers' kernels read 128 kB, so they would show less of both the fault and the gain. The store now turns the kernel's guess off, and asks for up to 512 kB within the chunk.

## Does the promise still hold?
A second reader compared it with aa21c153's: a request for a chunk that is damaged on the disk "is then refused, and no byte of it is sent".

| case | aa21c153 | with tags |
| --- | --- | --- |
| Flipped bits, lost or misplaced writes, another chunk's bytes, a torn or stale tag | No wrong byte | No wrong byte, but for one chance in 2^64 |
| The right bytes before the damage | Not sent | Sent, and the request is then withdrawn |
| Wrong bytes that come with their own tags | Found at the first read after a start | Never found, since the scrub went by the tags too |

The scrub's first round after a start now goes by SHA-256, as it did then. So such a copy is deleted within 19 hours, and can be sent until then. No fault of a disk writes such tags, and whoever does can write the index too.
A secret seed for each start would refuse them at once, but has every chunk hashed before its first send for those 19 hours. The second row can be undone only by reading each chunk wholly first, which is the whole gain.
