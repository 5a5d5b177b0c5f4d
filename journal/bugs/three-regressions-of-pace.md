# A crawling connection, a slowed uplink, and one tablet's say in pacing

[A reading of removed tests](../fourth-reading-of-tests.md#lost-behaviour) found the first two. All three were worse than in aa21c153. The figures are of virtual time, and none was measured on shaped links.

## A connection that crawls

A pull from the origin that moves under a quarter of what it is allowed, for a second after its slow start, is asked for again from where it is. It took 9.95 s, and now takes under 5.
It is not if the path shows a queue, since the link itself is then slow, or if the rest would come as soon. A site does so once in 10 s, which spares an origin that is slow for everybody.

## An uplink that slows down

Uploads whose writes have waited a second longer than their pace explains now end the rest between measurements. The pace follows within 10 s of the first uploads, where it took up to 90 minutes.
The known issue's test asked that of an idle site. No site can know it without a burst every few seconds, and aa21c153 did not either, so its successor has uploads.

A slow reader holds a write up too. So the shortest rest grows from 2 s to 2 minutes while the bursts agree: at most five in five minutes. Going by the upload's round trip, as aa21c153 did, [takes the asker's queue for our own](../neighbours-on-real-links.md).

Our first test could not fail or pass for the right cause: the network in memory has buffers with no end, so a slow reader holds nobody up.

## Pacing

Each connection had a say, since tablets may share a credential. A hundred of one tablet's narrowed the horizon of twenty others. Telling high rates at night would have done so for days.
A credential now has one say from each address, in each district. By the name alone, a fleet on one credential would not be paced, and by the address alone, one behind a carrier's NAT.

A fleet with one credential behind one proxy, as in a drill, would have one say in all. So while a node has heard only one such caller, its connections count, and all that is forgotten at the first other. With one credential behind a few proxies, a fleet is hardly paced.
