# A thousand shipped sites

## The question for more machines

With a thousand real sites, do neighbours really carry the relays, so that the origin's links can be as thin as the simulator says?

One machine can't say. Its largest unscaled run has about 100 sites, where most chunks have one holder or none, and the origin sends most relays in the simulator too.
The runs of 1,000 and 12,000 sites had chunks of 12 kB and shaped sockets: no slow start, no loss, no thin uplink and no NAT. Those are just what a relay between two sites suffers from, since most need a new connection.

A thousand sites and 5,000 viewers move up to 30 Gbps over radios and about half of that over backhauls, and each packet passes through the drill's process. That is some hundreds of cores.
A rehearsal of 100 sites on a dozen machines comes first. It is to show what a site, a vehicle and a gigabit of the origin take, and whether the network between the machines loses or delays packets. That sets the size of the large run.

The rehearsal's sites took 0.15 of a core each with their links, and 100 vehicles took 3. With 33 sites to a machine of 8 cores, 5 to 14% of packets were late. So the large run has 16 sites or 100 vehicles to a machine, and 16 for the origin: 130 in all.

The first large run left the question open: its voters were overloaded, and its relay copies lay on thin uplinks. It is run again with both mended, and then as the worst evening.
