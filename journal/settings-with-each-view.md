# A tablet's settings come with whatever begins a view

## The problem

Settings reached a tablet only in a welcome or a check-in. A tablet with none could not tell "nothing is set" from "I have not been told", and took the first.
A new tablet out of Wi-Fi range played a film rated 18 under a limit of 12, for five minutes, while the origin answered its look-ups.

## Options

Only the last was built.

| option | why not, or why |
| --- | --- |
| Check in at the start, and play nothing until that is answered | A round trip before the first view, and a second route that must be up. It does nothing for a tablet whose saved settings are merely old |
| The look-up has the settings' stamp, and a tablet that is behind fetches them | About 20 bytes. But a tablet with no cellular fetches them from an access point, which may be behind too, so views would wait on it |
| The origin refuses to look up a title above the limit | It doesn't know the tablet's own flag, and does nothing for the cap or a lease |
| **The look-up and the lease have the signed settings** | No further round trip, and no state in which a tablet knows that it is behind. An access point can't strip them without breaking the signature |

Our first plan took them from the control plane's mirror. That is a watch of its own, which may lag behind the catalogue's, most of all after a partition.
So a node reads the key whenever the catalogue's revision has risen, which each command causes. Look-ups at one revision share a read.

We also meant to treat a missing file as unknown. But earlier releases save none if nothing is set, and their saved lists must still show with no origin.
So the file has a twin, and only damage to all that exist makes the settings unknown.

## Cost

Where tablets have settings, a look-up, and so a pass, grows by their signature and values: some 150 bytes, by count. Where they have none, nothing changes.
A saved list is shown under the last settings that were saved, until a look-up is answered.
