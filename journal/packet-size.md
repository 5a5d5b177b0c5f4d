# A backhaul that drops large packets

**Problem.** A tunnel whose ICMP is filtered drops full packets without a word. In an independent trial with a limit of 1,420 bytes, the site was "ready" and showed 74% of load while nothing came.
On real processes, a release of 90 MB moved no byte in 84 s. Heartbeats, TLS handshakes and the test of the origin are all short, so they pass.
The load was the time for which the scheduler had *granted* the link to pulls.

**Choice.** A site that waits for chunks in vain, or has had no stream for 20 s, echoes 4 kB off the origin over new connections with `TCP_MAXSEG` for packets of 576 bytes, full ones, and 1,280.
It keeps to the largest that passes, once three trials agree. The segment size is told in the handshake, so it binds the other end too, and needs no privilege.
It also sets it on its listener, since neighbours call over the same link. The load that operators see is now at most what arrived.

| the same release, with a limit of 1,420 bytes | found after | settled after |
| --- | --- | --- |
| before | never | never |
| both ways, from 3 s after the start | 8 s | 48 s |
| downwards, from before the start | 9 s | 48 s |

Sending 90 MB takes 38 s of that at 20 Mbps. These were measured with two trials. The third adds 3 s, or 6 s on a link of under 1,280 bytes.

| option | why not |
| --- | --- |
| `net.ipv4.tcp_mtu_probing` | It works at the sender, so it needs root on the origin and on every neighbour, and tells nobody. Not tried |
| Always keep to 1,280, as QUIC does | No detection, and a fifth of the code. But headers take 4.1% in place of 3.5% of every sound backhaul, a router handles 17% more packets, and the operator never learns of the fault. Not built |
| Go small whenever a download stalls | Any short outage would then be named as this fault |

**What failed.** I first tested "no size helps" with a limit of 500 bytes, and the site stayed ready. There even the handshake in packets of 576 fails, which looks like an origin that is too busy to answer.
Calling that a fault of the link would mislabel a whole fleet during an overload, so it stays unknown: such a link is below what IPv4 hosts must take. The test now has a link that passes handshakes and nothing long.

**False verdicts.** At first any echo that failed counted as dropped, even one that the origin refused. An independent fault test put 30 sites behind one bad link for 130 s, with a release to fill, and counted those that logged a wrong MTU.
Most were then "not ready". An echo now counts as dropped only if a short one, sent after it, has come back first: a full queue or a busy origin holds up both.

| rule | a jam: 600 kbps and a queue of 0.7 s | 25% of packets lost at random |
| --- | --- | --- |
| Any failure, in two trials | 2 of 60 | 1 of 60 |
| Overtaken, in two trials | 0 of 30 | 2 of 30 |
| Overtaken, in three, and "no size helps" only if full packets fail too (chosen) | 0 of 60 | 0 of 60 |

The counts are small, and heavy random loss can still give a wrong verdict by chance. One site with 15% of loss, one at 64 kbps, and 40 whose origin was paused again and again had none even at first.

**Limits.** A link that drops large packets only on the way out is found only if that breaks the stream. Tablets' cellular has no such trial.
