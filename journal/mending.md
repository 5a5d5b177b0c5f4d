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

## What a salvage refuses and finds

If most disks are lost and one node is left, `roadside salvage --keys /etc/roadside/origin.pem --data DIR` makes that stopped node's
folder node 1 of a new era. What was acknowledged without that node is lost, and unused enrolment tokens are void. Start every node first, on an empty folder if need be:
they then name the one that has the newest log. If that is not node 1, move its salvaged folder there. A folder is refused, and left as it is, if its metadata fails one of the [checks](origin-damage.md#the-checks-as-they-stand) that need no peer, or its node had not finished rejoining: take another, or restore. It is also refused while a pack in `blobs/` that can't be read may have what the metadata names. If the other nodes have founded an empty cluster meanwhile, it waits until you start them on empty folders.

Give `salvage` the nodes' `--s3`, if they have one, and `--take-bucket`. That is your word that every node is stopped and no later metadata is left, which the bucket can't show.
Even so it refuses another kind of store, another cluster's keys, and a cluster that it finds at work. It asks the nodes at their addresses, and through the bucket for 5 s or more.

After any salvage, viewing time goes on from the latest save that any node's disk or the bucket holds, and never from an earlier one than the metadata names.
If a damaged blob may have been a later save, the months from the one before that save up to the salvage are called incomplete.
Streets, traffic, forecasts and lines stay as the metadata has them or, if it has none or they have been deleted since, become the latest there. Later traffic leaves out the access points that the metadata lacks.
The search needs every node to be up, if need be on an empty folder, and a majority to have read all the packs in `blobs/`.
Until then no viewing time is taken or given, and whatever needs a setting that is gone waits, plans too. So does the first save of a setting. `roadside viewing` names the cause.

## Other lost objects

An object of which no node has a good copy, as after a restore from a damaged backup or a salvage, costs only what depends on it.
The leader waits for one that may be on a node that is away, or on a disk that hangs or can't be read. It doesn't wait for the flow model or the atlas, nor after a salvage for a placement that the search can't find.

| what is lost | what follows |
| --- | --- |
| the flow model or the atlas | It is made anew |
| the tablets' last statements | Counting goes on. A statement that is sent again may count twice |
| a month's viewing time | The last save has a spare of each month that it changed. Any other month begins again. `roadside viewing` prints what it has, names the month, and exits 1. The lost totals count again if a copy returns. Until then, or until a restore or a salvage, they count as `MISSING` |

## What is left

Only placed copies are asked for, not spare ones, and only where the origin can reach the address at which peers do. A lost manifest comes from a backup alone. The fleet's own blobs are mended by neither.
