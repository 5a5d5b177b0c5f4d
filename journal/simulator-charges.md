# Two things that the simulator got for free

## It kept every pulled chunk

The daemon passes one viewer's relays through 6 MiB of memory and forgets them. That rule lived in the daemon's shell, so the simulator wrote every relay to the spare disk, and later viewers found it there.

**Invariant:** which pulled chunks a site keeps is the scheduler's decision. A grant now says whether its pull passes through memory, and the scheduler evicts from memory as it does from the disk. The daemon's own copy of the rule and the store's `InTheWay` are gone.

The known-issue test was wrong, which showed only when the fix made its count go up, from 16 to 21. It took every first relay of a track for one in memory, but at a busy site memory is often full of chunks that wait for the radio, and the relay then goes to the disk, in the daemon too. Its successor has three viewers watch the same twelve chunks at one site in turn. They pull 12, most of 12, and none. Before the fix the second pulled none.

Two other tests moved. One of the stock had a single viewer fill the disk, and now has two. The known issue that a ladder loses on as much cellular hung on one seed, by 0.0012, and flipped. It now looks for a losing seed among the six that the README names.

## Uplinks passed their rate at 48,000 sites

    roadside city big --aps 48000 --warmup 10 --scored 230
    roadside sim big --json --stop-with-viewers --log big.csv.gz

Stations run side by side within a step of a second, so none saw who else had booked an uplink in it. Lots are drawn where demand was high in the last step, which is no help against a crowd that comes all at once. As the city's views begin, thousands of sites want the third chunks of rare titles in the same second, and those share a lane and so a few holders.

| how a step runs | windows of 2 minutes over 97% of the rate | worst | the referee's faults |
| --- | --- | --- | --- |
| all stations at once | 44 | 1.77 | 28 |
| in waves that double, the first a thirty-second of the city | 6 | 1.50 | not run |
| **the same, the first 128 stations** | 2 | 1.04 | none |

Between waves, an uplink that has over 4 s booked is closed for the rest of the step. Each wave is a random sample of the city, and another in each step, so no site is favoured and the result is the same on any number of cores.

I first guessed at a crowd of 300, from the 1.77. The log of the second row showed 134 pulls in the first wave alone, so it is nearer 4,000. Holding bytes back to the next step would not have done: a first second at full rate for each asker is already too much.

The real fault that this shows is not the simulator's: a holder is asked 100 times a second for two minutes, and the handshakes take 14% of its uplink.

## The figures that moved

The whole reference evenings, seed 1. The second column also has quicker joins and fades, several pulls at once, and the cheaper planner, which costs 0.2 points of expected miss. They were not told apart at this size.

| | 04da27c, as published | now |
| --- | --- | --- |
| street: loss, late | 0.091, 22.0% | 0.092, 22.3% |
| its best peer | 0.230, 30.6% | 0.223, 30.2% |
| plain: late, stall | 3.18%, 0.48% | 3.30%, 0.57% |
| its best peer | 12.41%, 5.82% | 12.26%, 5.73% |

So ours got a little worse, and the peer, which has no planner, a little better. The rush, the power cut and the release were not run again at this size.

## All the charges

These hold at be947ec.

| cost | as simulated |
| --- | --- |
| packet headers | 4.4% of every link |
| joining | `join_s`, then finding the gateway, and a round trip each for TCP and TLS. It is at least 1.06 s after the last contact ended |
| leaving | The vehicle's requests keep their airtime for 80 ms of a turn, and their pulls for 850 ms |
| starting a view | two round trips to the origin and the manifest's bytes, or over cellular first its outline's. It needs a majority of origin nodes |
| control bytes | each holds up the chunks on its link. Tests hold their sizes within a tenth of the real messages'. Of what goes up, only questions for a guide count, and a tablet starts with the atlas |
| relay from neighbours | both links, and a new connection for each holder asked. Those handshakes are logged in sums, under the holder last asked. `--origin-only` turns it off, as it is for the peers |
| spare chunks | one viewer's relays [pass through memory](../docs/access-point.md#the-backhaul), and are forgotten as the daemon forgets them |
| measuring | radios, backhauls and cellular are known only from the bytes that have moved, by the daemons' own code. A silent backhaul is suspected after 0.65 s |

Some figures have finer rules than the manual gives:

| key | meaning |
| --- | --- |
| `start_wait_p50_s`, `start_wait_p99_s` | From a view's start to its whole first chunk. 3600 if that had not come by the window's end. In a window of a few minutes, the views of its last seconds can make that the 99th percentile |
| `repair_first_s`, `repair_early_s`, `repair_full_s` | From the first loss until a tenth of the lost early copies, all early copies, and all copies are replaced, on access points with power and backhaul. One that refills a wiped disk doesn't count. Who is [exempt](../docs/rollout.md#failures-and-repair) goes by the scenario's own rates and disks, not by the leader's word |
| `release_miss_share` | The planner's miss share for the released catalogue, before any of it was placed. Each of the release's `placements` has its own `miss_share`. A journey that first meets a gap counts as a miss |
| `late_by_cause` | `late_share`, split by the first cause that fits: the view's first three chunks; offered in time but not sent; out of range; a copy that was counted on and not met; no copy and no backhaul; never played, as the view ended in a stall |
