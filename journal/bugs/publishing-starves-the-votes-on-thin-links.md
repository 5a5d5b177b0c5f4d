# Publishing starves the nodes' votes on thin links

Open. An independent fault test published titles of 8 MB to three nodes, on `bench/apart`'s emulated links with a queue of 50 ms. A fifth machine asked each node for a title four times a second. No fault was injected.

| each machine's link | runs | questions that failed | the publish |
| --- | --- | --- | --- |
| 80 Mbps, 80 ms, 0.3% lost | 1 | none of 465, and the slowest took 1.9 s | 33 Mbps |
| 80 Mbps, 150 ms, 0.5% | 1 | none of 506, and the slowest took 3.3 s | 22 Mbps |
| 8 Mbps, 150 ms, 1% | 10 | 53 of 558 in the one run that ended well, and 11 to 51 in the others | It stopped early or gave a title up in nine |

Up to 18 batches are under way, each of which goes on to two peers, and a lossy link gives each further connections. The nodes' own messages have one connection each among those, and wait seconds for a lost packet.
That cause is by reading. Up to six runs shared three cores, though the emulator was late for under 0.1% of packets in the run that reported it.

**Our wrong guess** was the new limit of 5 s on a call whose packets go unanswered. The first two runs with it stopped after 3 and 4 titles of 12, and the two without reached 11 and 12. Three more of each, at the same time, gave 3, 10 and 4 against 4, 5 and 2.

No acknowledged title was at risk, and the same command goes on where it stopped. The mend would be for a publisher to keep only as many batches under way as its links carry. It was not built, since an origin [needs gigabits](../../docs/deployment.md#sizing-for-the-real-city) for its viewers anyway.
