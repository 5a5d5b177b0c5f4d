# A drill's processor time

## The problem
A scaled drill took 3.3 cores for 100 points and 500 vehicles, so one of 1,000 points starved on 32 cores and broke the fourth promise.
The aim was 0.45 of that time. **It is missed:** the figure is about 0.85. An access point that costs a sixth for each byte gains nothing here, since a drill's chunks have few bytes.

## Where it goes
A town of 100 points for 100 s, set-up and audit included, under `perf`:

| | % |
| --- | --- |
| Go's scheduler and monitor threads, in all processes | 30 |
| access points: sending chunks | 9 |
| signs of life, at both ends | 7 |
| TLS handshakes | 4 |
| the rest of the access points | 14 |
| the rest of the vehicles | 19 |
| the rest of the origin, half of it publishing and the audit | 17 |

Nothing else stands out. A played chunk costs about 18 ms, and takes some hundred wake-ups: 8 to 26 pieces at each end, a refusal or two, and a ping every quarter second while it waits.
A wake-up costs 0.1 ms or more on a virtual machine. The pieces' floor is four, since a shaper may burst only a quarter of a chunk.

## What was tried
On an idle machine of 32 cores, three runs each, in turn with 04da27c. The town is `--aps 100 --titles 20 --chunks 300 --chunk-bytes 12000 --disk-share 0.1 --warmup 20 --scored 50 --street`.
Three drills ran at once. Each row adds to the one above.

| | processor seconds | of 04da27c's | kept |
| --- | --- | --- | --- |
| 04da27c | 311 to 340 | 1 | |
| the lighter frames, 1 ms of timer slack, and reads that don't wake the monitor | 271, 298, 304 | 0.89 | yes |
| radio pieces of at least an eighth of a chunk | 265, 290, 297 | 0.87 | no: it changes the product for 2% |
| 5 ms of slack, and for the vehicles and the origin three threads and less collecting | 214, 245, 243 | 0.73 | only 4 ms of slack, for access points |

The last row took 14% off the access points, and 30% off the rest. But with few threads, a drill on a busy machine had 600 to 1,260 violations where others had 0 to 3: the kernel shares by thread.
Large drills keep their threads busy anyway.

My wrong guess was that pieces are the cost. Halving their number gained 2%.

[The wake-ups have since been counted by cause](wake-ups.md).

## What the comparison found
The drill had become 72% late where 04da27c's was 68% and the simulator 67%. Full backhauls carried a tenth less.
A pull paid its valve for a piece only once the piece was whole. A valve that owes nothing saves up 50 ms at most, so the wait for the piece's last packet was lost.
Real links of over 1 Mbps bring a piece within that time, which is why their benchmarks showed nothing.

Bytes are now paid for as they come. In a town of 16 overloaded points, pulls went from 4.7 MB back to 5.2, and the large town's lateness is again that of 04da27c in the same run: 69.9% and 69.8%.
