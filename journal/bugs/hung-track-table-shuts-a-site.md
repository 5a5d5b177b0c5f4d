# A hung track table shut a site

Found by an independent fault test. Relays got no verdict, and then every hello was reset. The site had 326 threads, from 7.

Each request read the table itself, with no limit, and kept its seat meanwhile.

A request now waits 0.5 s behind a [guard](../disk-calls.md) of four turns, and its chunk then comes from the origin. Any read of a table fails after 15 s, so that an order can ask for the table again. That costs a goroutine and a copy for each read of a table, and nothing for a track that is at hand.

`TestRequestsDoWithoutATrackTableThatHangs` in internal/offer/ap shows it.
