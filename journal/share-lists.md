# A list of the share, in place of the table

## The problem

An access point held every track table whole: two or three during a release, each once more in its saved state, and once more while it was unpacked. That follows the catalogue,
though a disk holds the same 67,000 chunks whatever the catalogue's size.

## Options

| option | verdict |
| --- | --- |
| A tighter table in memory, of about 44 bytes a track | Not built. By arithmetic 8 MB a table for 80,000 titles with ladders, before the copies for saving, and it still follows the catalogue |
| The origin sends each access point the list of its chunks | Not built. Every round of a repair would cost a pass over the table and some 400 kB for each of 12,000 |
| Map the table's file into memory | Not built. Each new share reads all of it, so it would be resident all the same, and a failing disk would stop the process |
| **Keep the table as a file, and make a list of each share from it** | Kept |

The table's format and digest are unchanged, and so is all that the origin sends, but for a smaller compression window. The lists are in the saved state, so the files are only a cache and
a start reads none of them. A file is hashed again after each pass: a wrong list would make a site ready without its copies, and the share's digest can't show that.

Relays from neighbours need the lane of any chunk. A track's entry is read from the file beside its hashes, before the lock is taken, and the last 512 are kept.

## Results

Peak resident MB of one real process, one run each (`BenchmarkLadders`).

| titles | filling, before | now | following a release, before | now |
| --- | --- | --- | --- | --- |
| 8,000 with ladders | 40.1 | 33.5 | 58.3 | 34.6 |
| 80,000 | 75.6 | 36.4 | 163.3 | 46.3 |
| 80,000 with ladders | 148.4 | 37.1 | 326.1 | 58.5 |

The stored chunks also became one sorted slice in place of a bit set for each track, since with 80,000 titles most tracks have one chunk here. That step was not measured by itself.

The first build took 70.5 MB for the last row. The benchmark's origin sent a table again every 20 ms for as long as it was wanted, where the real one sends it once, and the download was kept while the lists
were made. Both were changed together. That origin had also inflated the old figures, to 69, 204 and 426 MB, and the table above has them without it.

The price is a pass over the table for each new share, where there was one for each new table. It is made without the lock. We have not timed it on a small processor.

## Relays, a release and an overload together

Each had been measured alone, and we expected their sum to pass 64 MB by a few. The first run of all three gave 115 MB with the fullest share, and the live heap rose with every link.
A heap profile showed 22 MB of lists of past placements. A waiting request kept a pointer to the placement's record, which lay inside the setting, and so kept all of that setting's lists.
The holder now gives out a copy.

| | before | after |
| --- | --- | --- |
| 8,000 with ladders, the fullest share | 115 and 119 | 87 and 88 |
| 80,000 with ladders | 88 and 92 | 85 |

Relays and overload without a release take 63 MB at 80,000 titles with ladders. The rest is brief, at each link.

- The table comes as one frame of the stream, of 10 MB with 80,000 titles and ladders, and decoding copied it. Without that copy, a release alone takes 50 MB in place of 59,
  but all three together only 83 in place of 85, and without ladders nothing changed. Sending it in pieces has not been tried.
- The saved state holds the lists, so most switches write a snapshot of the index, which is built whole in memory: 4.5 to 9 MB. Writing it in pieces has not been tried.
