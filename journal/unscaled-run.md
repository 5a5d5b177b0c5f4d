# A run with nothing shared or scaled

**The problem.** Drills run the real code, but with 12 kB chunks, all tablets in one process, shapers inside the daemons' processes, and a
locator that is told the contacts. When a vehicle leaves, they close its connection. The simulator did the same, so the two could agree and both be wrong.

## The harness

The bridges and `htb` classes that this entry describes have since made way for [emulated links](rough-links.md).

| choice | why |
| --- | --- |
| The shipped programs, with `--activity` and `--history` | The drill's own node process would have kept its wrappers, its shortcut for stocking and its raised request rate. The small programs may link no drill code, so they write JSON lines, which the drill turns into a trace |
| A bridge for each access point, and a vehicle's port moved between them | The carrier stays up and the MAC address changes, as in a roam. Nobody gets a reset |
| `htb` on the access point's own interface | The queue is where a radio's is, and holds TCP back in the same way |
| A command for each change of a link | 18,920 changes in 600 s were 7 ms late at the median, and 85 ms at worst. A netlink library wasn't needed |
| No added delay | The kernels at hand have no `netem`. With round trips of 0.2 ms the simulator's late share stayed at 7.0%, and its stalls went from 1.1% to 1.0% |
| Bytes shared, not airtime | `htb` charges a parent class the packet's own length, whichever child sent it. With one shared channel the scheduler sends to one tablet at a time, and then the two are the same |

My first links sent single frames, under the machine's default BBR. That filled 8 cores, three quarters of them in the kernel, where timers and soft interrupts led the profile.
Links changed 0.38 s late at the 99th percentile, the referee refused 8 rows, and 45.5% was late where the simulator had 14.3%. With bunches of 8 and 16 frames,
CUBIC, and the player's own traffic left in large packets, about half of the machine was idle, and the same three minutes were 19.4% late. The drill now warns when it is late.

## What it found

All of this is on 40 access points and 100 vehicles of a fading evening. Transfers ran at the simulator's rates: a median of 79.7 Mbps by radio against 80.5, and
19.0 on backhaul against 19.1. So the gap was in what got sent. I first suspected the HLS server's guess at the playhead, and was wrong: the chunks that came late by radio mostly followed stalls.

**Vehicles leave without a word.** An access point kept a departed tablet's requests until they had had the radio for 1.5 s, or until TCP gave up after 8 s.
Meanwhile their pulls went on, and their rate of nothing made the scheduler refuse others. I put that into the simulator, and varied the two times:

| simulated: seconds with the radio, and in all | 3 minutes of the town | 10 minutes | 500 points with real disks |
| --- | --- | --- | --- |
| told at once, as it had assumed | 14.4% | 7.2% | 13.4% |
| 1.5 and 8, as the daemon was | 23.7% | 9.6% | 36.6% |
| 1.5 and 2.5, as with a shorter TCP timeout | 15.5% | 7.3% | 17.4% |
| **0.85** | 14.4% | 7.0% | 14.0% |
| 0.6 | 14.2% | 7.2% | 13.9% |

A waiting tablet already asks for a sign of life every 250 ms, and gives up after 850 ms. So the access point now does the same, by the kernel's time of the last packet.
It costs no message, and released tablets behave that way too. A shorter time gained nothing, and would drop tablets that are still waiting.
A client that never said hello may wait in silence, so it keeps the long limits. The simulator charges the 850 ms.

| real processes, 10 minutes | late | refused requests | simulated then |
| --- | --- | --- | --- |
| before | 10.5% | 9,282 | 7.2% |
| after | 7.8% | 562 | 7.0% |

**Finding the gateway** took 0.53 s at the median, and the simulator charged 0.15 s. The kernel repeats an ARP request only after a second, and the tablet tried once in 1.05 s.
It now starts a try every 150 ms and keeps the earlier ones, and the median is 0.15 s. So that charge stays. The 1.15 s of [a roam](roaming.md) is mostly
the wait for the last access point, which runs while the Wi-Fi associates. The simulator now lets no contact start within 1.2 s of the last one's end, which matters only if `join_s` is about 1 or less.

**A second town**, with 120 vehicles and short views, was 13.3% late against the simulator's 10.6%, and the referee refused 15 rows.
Fourteen were `kept` rows: two overlapping views each claimed the other's chunks. Now only the later one does. One was the harness's: at the end all vehicles leave
at once, and the kernel took too long over it. With both mended, and on a later commit, the log was accepted, and the town was 10.4% late against 11.0%.
Neither mend explains those 3 points. That commit also changed how the scheduler takes a silent sample, and which tablets a backhaul pulls for; I did not try them apart.

## What is left

- An HLS player can't say that it has gone, so a tablet reads ahead for 20 s more: 0.64 GB of 34.5 GB by radio came after a view's nominal end, against 0.09 GB in the simulator.
  In the second town it was 4.0 GB of 53.9, against 0.3.
- A real tablet keeps chunks for its next view, which supplied 175 of 8,669 scored chunks in so small a catalogue. The simulator keeps none. In the second town it was 507 of 10,236.
  This flatters the real runs by up to 2 and 5 points, and so may hide other costs.
- All 2,222 requests that tablets gave up ended within 1.5 s of a contact's end. The judge can't yet tell these from broken admissions.

## The method, part by part

| part | how it is done |
| --- | --- |
| a roam | Every access point has the same gateway address and a MAC address of its own. `join_s` after `enter_s` the vehicle's `wlan0` is put on that access point's bridge, and at `leave_s` taken off. Its carrier stays up, and neither side is told |
| the radio | An `htb` class for each vehicle follows `signal` and `radio_profile`, with a queue of 0.1 s |
| cellular | An `htb` class follows `cellular`, with a queue of 0.5 s |
| backhaul | As [above](../docs/drill.md#a-queue-that-is-not-ours), at the scenario's rate unless `--kernel-backhaul` says otherwise |
| a passenger | An HTTP client of the tablet's HLS server. Without a ladder it asks for each chunk 0.5 s before it is needed. It leaves without a word. A known route is set once, with `PUT /route` |
| the score | From the programs' `--activity` and `--history` files. `finds` counts the contacts in which a tablet found the gateway, and `find_p50_s` and `find_p99_s` say how long after `join_s` |

A radio sends at most `radio_ap_mbps` times the best share among those in range, which is generous while their shares differ.

Set-up takes as long as the backhauls need to fill the disks. Tablets hold their chunks under `--work`, so the machine needs room for
`tablet_gb` for each vehicle. The drill warns if it was too busy to change the links within 0.1 s, and the figures are then too gloomy.
