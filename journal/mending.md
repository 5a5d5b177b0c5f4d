# Mending a chunk that no node has

## The problem

The only remedy for a `MISSING` chunk was to publish its title again. For a plain video that needs the very encoder that cut it: another build of ffmpeg makes other bytes, and so a new version, while the old one stayed broken and failed every backup.
Meanwhile the right bytes lay in a backup, and on access points. A chunk is named by its hash, so any copy will do, and no source has to be trusted.

## Options

| option | why not, or why |
| --- | --- |
| Restore from the backup | It undoes all that came after, for one chunk |
| A command that asks `/v1/missing` about every chunk | That has each node read the whole catalogue |
| **`roadside mend DIR`, on a list of what the last heal lacked** | It sends only those, by the route that uploads take. It asks again after the origin has looked, since a mended manifest can show more losses |
| A command that names an access point | The operator would have to find one among 12,000, which the placement already knows |
| A chore of the fleet's leader | It could store a chunk just after the sweep that purged it |
| **The keeper asks the fleet, between its heals and sweeps** | The leader's node tries three working holders, checks the hash, and stores the chunk. The others heal from it, so it crosses the backhaul once |

Access points give the origin what they give a peer for filling, at the same pace. A round lasts a minute at most, and one that brings nothing is followed by 10 s of rest.

## Test

`TestTheOriginMendsLostChunksFromAccessPoints` in internal/fleet, and `TestABackupMendsWhatNoNodeHas` in internal/origin.

## What is left

Only placed copies are asked for, not spare ones, and only where the origin can reach the address at which peers do. A lost manifest comes from a backup alone. The fleet's own blobs are mended by neither.
