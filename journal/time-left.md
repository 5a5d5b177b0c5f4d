# A release's time left

## The problem

An operator who followed a release of nine titles was told 90 s with 145 to go, and its dry run said 5m12s for 2m40s. A repair in mid-chain took the release's place
in the status, and each link began with rows of "0 B, unknown".

We reproduced the first on real processes: one origin, 31 access points with disks of 16 MB and backhauls of 0.4 Mbps, 24 titles and nine new ones, in a chain of about nine links.
The status added the link's slowest site to the rest of the chain's bytes over the whole fleet's backhaul. That is the **mean** site's time. But each site fills ahead without a break, and
the most burdened one needs about half as long again. The dry run had the opposite fault: it took the slowest site, though no link waits for one that is slow.

## What it does now

Both use one function, `fleetSeconds`. It takes each site's time for all that it lacks of the chain, which the sites already report. The longest counts, but no more than
the [steps' pace](step-deadline.md) would wait. Sites that are known to be slow are left out, and each link adds a heartbeat.

Seconds, one run each. The status was read 7 s after the start.

| fleet | before: status | true | now: status | true | now: dry run | the release took |
| --- | --- | --- | --- | --- | --- | --- |
| all alike | 129 | 201 | 179 | 185 | 186 | 191 |
| backhauls from 0.24 to 0.56 Mbps | 134 | 243 | 240 | 245 | 246 | 252 |
| one site at a quarter of the rate | | | 178 | 197 | 184 | 204 |
| three sites lost after 40 s | 131 | 241 | 188 | 249 | 195 | 256 |

With no slow site the old dry run was good already: 196 s for 208, and 233 for 250. In the last half minute the estimate is up to 8 s short, which is more than a quarter.

## Not built

- **Extrapolating from the progress so far** would include repairs, but has nothing to go by in the first link or in a dry run, and a new leader would lose it.
- **Foreseeing repairs.** In virtual time, a small town that loses a site in the first link takes 298 s where 124 were said, since rounds of repair and links take turns.

The estimate has not been compared with a whole city's night, where the evening's viewers change the idle backhaul meanwhile.
