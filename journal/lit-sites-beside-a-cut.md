# Why views stall at lit sites beside a cut

[A simulated jam](worst-evening.md#what-is-left) had stalls at sites that still had power, from about six minutes after a cut. It was not known whether repair or the sites were at fault.

A city like that one was made again: a street rush with seed 3, 500 sites in districts of 40, 3,500 vehicles, and the 60 sites around the busiest dark from 380 s. Each stall in the transfer log was laid to where its vehicle was.

| a district's cellular | seconds stalled from 800 to 880 s, in the dark | at lit sites, joins included |
| --- | --- | --- |
| 167 Mbps | 7,965 | 159 |
| 1,000 Mbps | 3 | 2 |

Two lit sites have nine tenths of it. By then each has over 90 vehicles in range, which is the jam coming out of the dark, about half of the stalled with dark sites just behind them.
Both backhauls are full, at 18 Mbps, and all that they and the radios carry is the lowest rung. With ample cellular the same sites, placements and vehicles give no such stalls.

So it is the jam's lack of links, and the six minutes are its way through the dark. No fault in repair showed, and nothing was changed.
