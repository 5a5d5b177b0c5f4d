# What is promised, and what checked it

A model that wrote none of the product read the brief, the README and the manual, and listed what they promise. [The last check](last-check.md) then held a record of clients to this list. Each promise has the limits that its page states.

The last column names the runs that tried it: *load*, *restores*, *upgrade*, *drill* or *demo*. "Not tried" means not by this check. Most of those have tests of their own.

## The brief

| promise | tried by |
| --- | --- |
| A chunk that is served has the origin's hash for that version, and no view mixes versions | All runs, at voters, serving nodes, sites and tablets |
| A site offers only whole, verified copies | load: what is offered is asked for. drill: the disks are read |
| A placement replaces the last as a whole, and only once its copies are stored | load: each offer is held to the signed placement that it names. drill |
| A site that can't deliver says so at once, and the tablet falls back | load, restores, drill |
| An acknowledged title is never lost, and repair restores the targets | load: each voter is read whole, and all offers are counted after a site is lost. restores, drill |
| Early chunks get more copies, along measured flows. A jam, a 6% cut and 1,500 new titles are coped with, at 12,000 sites | Not tried: [simulated](../docs/performance/city.md), and [drilled](../docs/performance/drills.md) by others |

## The origin

| promise | tried by |
| --- | --- |
| Every answer is true of a moment after the request, at any node. A change on a stale count is refused | load |
| With a minority away, commands work and views begin. It heals once the faults end | load, restores |
| A node with an empty, old or damaged disk catches up before it answers, and sends no damaged chunk | load |
| A command with an idempotency key is done once, with one answer | load |
| The audit log has each change once, in order, under its author's name | load |
| A purge deletes a version's own chunks from every node, and spares shared ones | load |
| A serving node gives no stale look-up, keeps embargoes and purges, and comes and goes freely | load, restores |
| All that holds with a bucket, an outside etcd or both, and while those are silent or etcd restarts | load, restores |
| A backup runs live and has every earlier change. A restore gives a working origin, which opens by itself | load, restores |
| A rotation of the keys stops nothing, and recorded credentials are renewed | load |
| The history lists each outage or names the gap, and counts no report twice | load |
| Full and hung disks, power loss, wrong clocks, snapshots with memory, salvage, mending, trial restores | Not tried |

## What is withheld

| promise | tried by |
| --- | --- |
| No view begins of a title that is withdrawn, purged, outside its dates or over an age limit, nor on a revoked tablet | load, restores |
| Without a pass, nobody gets a closed version's manifest, hashes or chunks. A pass outlasts a closing, and not a purge | load |
| A purge or a revocation ends a view, which stays ended. Nothing else ends one, not even a restore | restores |
| A restore undoes none of that, and no raised rating. A purged synopsis stays gone | restores |
| A purge of old details loses no film, and a publish after a restore stands | restores |
| A revocation holds on open connections and across restarts | load |
| A lease has just the open titles. Once a change is acknowledged, no view begins behind it | load, restores |
| A pass works only for its holder. The horizon of old purges. Another cluster's list counts for nothing | Not tried. [Earlier checks](withheld-check.md) have some |

## Sites and rollout

| promise | tried by |
| --- | --- |
| A placement's number names one placement, and falls at no sound site or tablet | load, drill |
| No switch takes a chunk's last copy. A hold stops new plans | load |
| `settled` means that all have switched, and the current versions are placed | load |
| A silent site is not `up`, a sound one is not `down`, and only an announced one is `away` | load |
| A refusal has its reason. An admitted request ends by its deadline, and a relay with no source within about 3 s | load, drill |
| Disks stay within their quotas | load |
| Deadlines of releases, the order of repair, crowds, flapping, the inventory, rates on lossy links, limits on clients | Not tried, but for what the drills meet |

## Tablets and seats

| promise | tried by |
| --- | --- |
| A view begins on the current version, or fails within 7.5 s. A request for a chunk ends within 30 s | load, restores |
| A chunk's URL has one body, and a view goes on through the tablet's restart | load, upgrade |
| Viewing time is neither lost nor repeated | load |
| A list that is called current is so | load, restores |
| A seat's bookmarks, languages and age limit are its own, outlast a restart, and go when it is forgotten | restores: seats by key, and by cookie over HTTPS |
| Another seat's view looks like none. A passenger gets none of the operator's routes | restores |
| The limit of 40 seats and their fair shares, screens and codecs, the stock, routes, licences, the cellular cap, the page, Wi-Fi | Not tried |

## Publishing and the tools

| promise | tried by |
| --- | --- |
| A title appears in one step, with its dates and details. The same files keep the version | load, restores |
| Release 5's data opens whole, and a rolling upgrade from it cuts no view and opens no closed title | upgrade |
| The demo runs from an archive, needs no root, and leaves nothing behind | demo |
| Video, DASH, damaged files, last resorts, imports, the simulator, the console, alerts, the measured figures | Not tried |
