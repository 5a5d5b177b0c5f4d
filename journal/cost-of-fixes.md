# What the fixes since ad3c5b3 cost in speed

Each `bug-*.md` gives its fix's cost in requests, formats and availability. This has the timings. They are of all fixes together, and not of each by itself.

ad3c5b3 and the fixed code ran in turn, three times each, on an otherwise idle 32-core AMD EPYC. The origin's and the planner's rows are of d1eebad, and the access point's of 715f486.
Each cell is the median, and the range.

| what | command | ad3c5b3 | fixed |
| --- | --- | --- | --- |
| `publish`, 1.5 GB to three nodes, MB/s | `bench/origin.sh` | 585 (524 to 599) | 652 (566 to 725) |
| 120 titles of 12 kB chunks, MB/s | `go test ./internal/origin -run '^$' -bench Publish/12kB -benchtime 1x` | 330 (323 to 377) | 316 (294 to 324) |
| the origin serving on one core, Gbps | `bench/origin.sh` | 4.0 (3.1 to 4.0) | 4.1 (4.1 to 4.3) |
| an access point serving over HTTP/2, Gbps a core | `go test ./internal/ap -run '^$' -bench City/http2/roadside -benchtime 1x` | 4.82 (4.73 to 4.86) | 4.70 (4.50 to 5.18) |
| planning a release of the test city, ms | `go test ./internal/plan -run '^$' -bench 'Release$' -benchtime 1x` | 725 (723 to 787) | 778 (753 to 846) |
| planning its bulk repair, ms | the same with `-bench Repair` | 14 (14 to 22) | 17 (15 to 18) |

Publishing many small titles is about 4% slower, and planning a release about 7%. Every pair of ranges overlaps, so three runs don't prove either.

## With the later fixes

The same way, at 0a66de7, with the benchmark's segments named `.bin`.

| what | ad3c5b3 | fixed |
| --- | --- | --- |
| `publish`, 1.5 GB to three nodes, MB/s | 670 (537 to 744) | 695 (689 to 862) |
| the origin serving on one core, Gbps | 4.2 (3.6 to 4.2) | 4.2 (4.1 to 4.3) |
| planning a release of the test city, ms | 738 (733 to 779) | 762 (758 to 830) |
| publishing one video of 40 s, ffmpeg's `testsrc2` at 1080p, s | 31.7 (31.2 to 33.1) | **61.3** (56.6 to 62.1) |

Cutting one video takes nearly twice as long, since each encoder has one thread so that it gives the same bytes again. The whole run's processor time rose by 3%.

Not timed: the second probe and read of a video, which came after, the tablet's synced write before each picture chunk, the rerun of a finished release, commands, and anything with `--s3` or `--etcd`.

## With the last fixes

The same way, at 55ea124. One of its runs waited 150 s for the host's processors, and gave the lowest figure of the first three rows.

| what | ad3c5b3 | fixed |
| --- | --- | --- |
| `publish`, 1.5 GB to three nodes, MB/s | 579 (572 to 732) | 693 (271 to 742) |
| the origin serving on one core, Gbps | 3.7 (3.3 to 4.2) | 3.9 (3.2 to 4.1) |
| an access point serving over HTTP/2, Gbps a core | 4.68 (3.88 to 5.07) | 3.70 (3.59 to 4.68) |
| planning a release of the test city, ms | 715 (663 to 798) | 744 (721 to 802) |

Every pair of ranges overlaps. The access point's median is a fifth lower, so it was timed again at 59ae007, five times each, on a quiet host: 4.84 (4.35 to 5.27) against 4.57 (4.19 to 4.86), or 6% lower.

## The fixes since c202f09c

`ONLY='^BenchmarkRouter$/^full$' bench/router.sh` ran in turn on an idle machine, three times each, on the fixes up to about a7a19244. The median was 3.18 ms/MB against 3.11, which is inside c202f09c's own range.

The street evening on the roads of Porto was simulated once with c202f09c and once with 8974fef3, by `roadside sim DIR --json`. The two results were the same, byte for byte: a viewing loss of 0.0837, and 20.98% late.
The fixes after 8974fef3 were neither simulated nor timed.
