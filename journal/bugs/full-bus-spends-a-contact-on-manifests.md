# A full bus spent a contact on manifests

**Found by** an independent fault test.

**How it showed.** With the origin down, a box with forty long films came to a site that held them. No seat got a chunk for 8 s, in which the box sent 25 MB.

**Cause.** A site that has lost the origin asks for the manifest of every film that is looked at, since it might have to relay. The box sent all at once, on the connection that its chunks need, and held each offer back meanwhile. The site dropped most of them half sent.

**Fix.** On a site's word alone, a tablet sends its first manifest, and others while all come to 1 MiB. So a lone passenger's relays begin as soon as before. Any other goes once a chunk of its film has been refused for lack of a backhaul. They go one at a time, for the soonest chunk first, and each is followed by a pause as long as it took.
To have the site ask only for films that it lacks would have mended this case alone: in a city, a site lacks some of nearly every film.

**Test.** `TestABusloadSendsASiteOnlyTheManifestsThatItNeeds`.

**Cost.** In an outage, a box's later films are refused once before they are relayed, and can't be staged at sites that lack their hashes. A site still keeps only 8 MiB of manifests under way, which is five boxes' at once.
