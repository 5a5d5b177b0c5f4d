# A contact, its silence, and the backhaul's real rate

## Telling a wait from silence
A tablet must give a silent access point up within 1 s, but an admitted request may rightly wait a
minute for its turn. These were weighed, and only the last was built:

| option | why not |
| --- | --- |
| keep-alive frames in the body | The body would no longer be the chunk, and curl and ranges would stop working |
| 1xx answers | They can't come once the body has begun, which is when a send is paused |
| HTTP/2 pings from the library | They run on idle connections too: 5,000 tablets would send 20,000 a second in a drill |
| the client probes after 250 ms of quiet, only while it is owed an answer | |

The probe takes the daemon's lock, so a stuck daemon counts as silent even though its TCP stack
answers. The price showed on an overloaded machine: a tablet process that is itself starved for
850 ms blames the access point.

## The verdict for a track that the access point has never seen
A relay needs the chunk's size and hash, which only the origin may supply, and that is a round trip
before the verdict. So a look starts the fetch, a request waits at most 80 ms for it, and tracks stay
cached on the disk. Taking the size from the tablet would have been quicker, and would have let one
tablet spoil a pull that others share. The wait [cost too much](keeping-admissions.md), and a safe way was found.

## Pacing
A send first paid for each piece after sending it. With a drill's 12 kB chunks, that gave up its
airtime a piece early and overbooked the radio. It now pays first (9b104db).

Reading slowly does not by itself keep a sender's queue short: a receive window that has grown to
megabytes takes a whole chunk at once. So each download shrinks its socket's window to about what
the link holds in flight.

## Measuring the backhaul
This was the first estimator. [keeping-admissions.md](keeping-admissions.md) says why it was replaced.

Downloads are paced by the estimate, so they wait for bytes only when it is too high. What arrives
during such a second is the link's rate. Only downloads from the origin count, since a busy peer says
nothing about our link, and the wait for headers does not, since small chunks would then make a
fast link look slow.

Finding a recovered link is the hard half. In a test with a model link that drops to a quarter and
then a tenth of its configured rate:

| probing | result |
| --- | --- |
| 1% more in the first calm second, 2% in the second, and so on (627c43d) | Overshot the tenth by more than 20%: the receive window hides a small excess for seconds, and the steps had grown meanwhile |
| 1.5% a second for 14 s, and then 30% a second | Within 20% at every rate, over 90% of the link used, and back at the full rate within 25 s |
