# Shaping links without root

## The problem

A drill of 1,000 access points only fits one machine if chunks are small: 12 kB in place of 3 MB,
with every rate scaled to match. A backhaul is then 10 kB/s. But a TLS handshake, an offer and a
placement keep their real size. Charged in full, one handshake would cost a third of a chunk, and a
tablet makes one every few seconds. So control bytes must be charged at 1/250, and chunk bytes in full.

## Options

| option | verdict |
| --- | --- |
| `tc` in network namespaces | It charges every byte alike, and needs namespaces. Kept as `--kernel-backhaul`, with larger chunks |
| A TCP proxy for each link | It sees only TLS records, so it can't tell a chunk from an offer. Not built |
| Two layers inside each process | Chosen. The connection charges every byte at the scale, and a wrapper above TLS charges chunk bodies the rest |

Control bytes have a bucket of their own, and also draw on the chunks' bucket. In one queue they would
wait behind pieces of 1,500 bytes, 150 ms each on a scaled backhaul, where a real packet takes 0.6 ms.
That would have made `verdict_p99_ms` a figure about the shaper.

A 12 kB chunk fits whole in the socket buffers. If only the sender were held back, a vehicle could
leave range and still read the rest. So one tablet's link and the downlink are shaped at the
receiver, and only shared sending capacity (radio, uplink, origin) at the sender.

## What it cost, and what was changed

All figures are from the 200-point `evening` drill, on a 32-core machine that was busy with other work.

- **Round trips.** The first version (c1e6453) delayed half the round trip each way, with an in-memory
  pipe, four goroutines and two queues for each connection. Its two copying loops were 29% of the
  vehicles' processor time. d81e436 delays only what the dialling end sends, by the whole round trip.
  Together with one scheduler thread for each access point and larger pieces, the drill went from 7.5 to
  6.5 cores. That was less than hoped for.
- **Context switches.** The kernel took 55% of the access points' time. In one of them, 57% of the
  switches were the Go runtime's monitor thread taking naps of 20 microseconds. Nodes now inherit a timer
  slack of 2 ms. The machine's load moved too much during the trial to say what that saved.

## What the shaper found

- **The daemon overbooked its radio.** It sent a piece and then paid for it, so each send ended, and gave
  up its airtime, one piece early. With 3 MB chunks that is 2%. With 12 kB it is an eighth or more, and the
  log showed one tablet's transfers overlapping. A shaper that shared the daemon's pacing would have
  hidden this. The daemon now pays first (9b104db).
- **A wait in a queue was recorded as silence.** An admitted request may wait ten seconds for its turn
  while the connection shows signs of life. The tablet's history timed it from that request's last word, and
  the checker counted 133 broken promises. It is now timed from the connection's last word.
- After both changes, and with the drill given priority over the machine's other work, `verdict_p99_ms`
  fell from 258 to 93 and there was no violation. The three were not measured apart.

## A wrong guess

The first drill had 58% late chunks and 11,994 violations, against 26% in the simulator, and I went
looking for a difference in the model. There was none of that size. The simulator had been built from newer
tablet code, and the drill had been starved of processor time. On the same commit the two gave 49.9% and
49.6%. Compare only builds of one commit.

## The edge of range

The referee refused one row in 140,000: its first byte came 0.4 ms before the vehicle left, and the
log's rounding put it in the next contact. Links are now cut 20 ms early, which costs a contact about
0.1%. Moving the row's time instead would have been bending the log.

## Two violations that were the shaper's

The first 30 minutes of random faults ended with two tablets that had waited 6 and 14 s on a silent
access point. In both, the history shows a chunk in mid-transfer when the access point fell silent. In the
second, later requests failed at once, so the tablet had given the connection up in time. The read was
blocked inside the shaper, on buffered bytes that a real link would never have delivered. Closing the
connection now ends such a read (9af8e5d). The same scenario and seed, with the same limits, then had none.

## Bytes after a power cut

The referee refused 20 rows of a starved 1,000-point drill, which ended after an access point's power had
gone. A cut was a message to each process, sent 100 ms early, and a starved process read it late.
Sending it earlier still would shorten every run's last seconds of power, and dropping the rows would be
bending the log. The shapers now get the scenario's outages at time 0, and look at the clock before they hand
over each piece (569affc). The daemons behind them still learn nothing. An attempt to provoke the old
fault, with 40 cuts among 100 access points beside 25 busy loops, got no refused row from either build. So the
diagnosis rests on the code alone.

## Where each link and fault is applied

This is the method at be947ec. Transfers that share a link take turns, at most an eighth of a chunk at a time. On several machines, each driver takes an equal part of every district's cellular rate.

| link | held back at | by |
| --- | --- | --- |
| a tablet's cellular link, and its district | the tablet | `cellular_link_mbps` times the contact's `cellular`; `cellular_district_mbps` |
| a radio, and each tablet's link to it | that access point, as it sends | `radio_ap_mbps` and `radio_link_mbps`, shared by time, at the contact's `signal` and `radio_profile` |
| an access point's uplink | that access point, as it sends | `backhaul_mbps` |
| an access point's downlink | that access point, as it receives | `backhaul_mbps` |
| the origin | each node, as it sends | its part of `origin_mbps` |

A vehicle's shaper tells the access point's of its contact, in a header that the daemon doesn't read. Other bytes than chunks that reach a tablet, or come from the origin, are the log's `control` rows.
The radio bytes of `--seekers` are not in the log. `broken_admissions` and `verdict_p99_ms` count no request that the tablet ended by leaving, and no served one that only completed a chunk.

| event | what happens |
| --- | --- |
| `ap_down`, `origin_down` | The process is frozen with its sockets open, so its peers hear nothing. Tablets can't join it, and what it had sent stays in its receivers' buffers. Unsynced writes are kept |
| `ap_up`, `ap_wiped`, `origin_up` | The process is killed and started again, with its disk or an empty one |
| `backhaul` | The link changes, and the access point is not told |
| `corrupt` | Bytes change in the store's file while the access point runs |
| `republish`, `release` | Titles are published and withdrawn through the operator's API |

The shapers know the times of `ap_down` and `backhaul` ahead, and cut or slow a link by the clock, at both its ends. The daemons don't.

With `--faults`, each node has a network namespace and a disk in memory, and one that exits by itself is started again. `faults` in the result counts each kind.

- One access point in 25 has a fault at any time: a kill, a power loss, a pause, a partition (both
  ways or one way, from one origin node or from all nodes), a wipe, a rollback, flipped bits or a full disk.
- About every 20 s an origin node gets one of the first four, and every five minutes all lose power at once.
- One origin node at a time gets one of the last four. The next waits until all report being healed,
  and the drill fails if that takes five minutes.
- A title is republished about every 10 s, which keeps rollouts going.
