# Silence and stalls: verdicts that outlived their evidence

## The problem

Two faults had one shape: the leader kept a verdict on a sound access point by a timer alone.

- After an origin's uplink was cut, 12,000 access points came back within 12 s and set off a repair of 3 TB. The leader suspected itself while it heard
  less than half. At half it trusted itself again, and took the other half's silence for death.
- Sites that had been given up as stuck were asked for nothing for 4 minutes, whatever they did meanwhile. A 5% cut then ended in a shortfall with room on every disk
  ([independent-check.md](independent-check.md#the-fourth-check)).

## Silence

We wrote down nine faults that touch only the origin, and ran each in the fault simulation on a town of 90 (`TestAFaultAtTheOriginStartsNoRepair`). 1d9dda6 made
a placement after **every one**. Only a lost node and a new leader had been thought of, and even their 35 s ran on through a pause or a step of the clock.

| option | verdict |
| --- | --- |
| Wait 35 s after the leader stops suspecting itself | Not built. It answers one of the nine |
| A longer silence for all | Not built. A loss is to be known in 10 s, and a queue of handshakes has no bound |
| After any fault at the origin, judge nobody for 35 s | Not built. One node in a crash loop would hide every loss in the city |
| Have reports name the process, and lengthen the limit when the "dead" return without a restart | Not built. It is the most exact sign, but comes only after the first false verdict |
| **Each sign of a fault at the origin casts doubt on the sites that it may have touched** | Kept. None of the nine makes a placement |

Doubt is tied to when a silence *began*. So a site that has been heard since the fault is again known to be lost within 10 s, and no loss waits for a quiet origin.
It had to cover sites that still look up: a desk that was paused vouches for reports from before its pause. It also undoes verdicts of the last 7 s, since
a deaf node shows only once most of its sites have been declared down.

The first run showed a loss known after 34.6 s in the simulator's power cut. The simulator made its leader at the first event, so every cut met a leader that was
a moment old. It now seats the leader 4 s earlier.

A tenth fault came from reading the result. A node that can't load a placement passes on reports and gives no orders. Its sites were stuck, then failed to say
what they had verified, and were unconfirmed; in 1d9dda6 that town never settled. Counting them as usable would have made a site with a full disk
be taken back for ever. So the leader waits for a desk that lags, and the desk turns its sites away after 20 s.

## Stalls

| option | verdict |
| --- | --- |
| End the penalty when the site fills | Kept, but not enough: a site that was stuck in a repair has nothing left to fill, and is asked for nothing |
| Blame nobody for a placement whose titles may have been purged | Built, and dropped. With nobody blamed, rounds asked for the purged chunks again and again, and the release that would remove them took over 180 s |
| Two strikes, or a last try before a shortfall is reported | Not built. Each adds 45 s to a repair beside a disk that is really broken |
| **End it also when the catalogue changes, and at the next loss** | Kept. A broken disk costs the next loss one round, as it did 4 minutes later anyway |

In a town of 40, three ways of being stuck once left 35, 418 and 1 early copies missing 45 s after a later loss. All three now leave none
(`TestSitesThatWereOnceStuckTakeTheirPartOfARepair`).

## The tablet's timings

| fault | what happens |
| --- | --- |
| A chunk fails its hash | It is never played. It is fetched again, whole, from one source. An access point that sent all of it is not used again in that contact |
| An access point has no backhaul | It is asked to relay again after 1 s, and then at least every 4 s |
| An access point refuses the next chunk, and there is no cellular | It is asked again every 2 s |
| The Wi-Fi is too weak for a chunk's deadline, and there is no cellular | The chunk is asked for with twice the time, until it is admitted. Once it is overdue, later chunks leave the link to it |
| Cellular connections die without a word | A request also goes on a new one after 1 s of silence, or 3 s if the link brings other bytes. The first answer is used |
| The cellular round trip grows to seconds | An origin node is given four times as long as the last answer took, from 2 s to 16 s, before the next is tried |
| An access point falls silent | It is given up after 850 ms. The fallback doesn't wait for that: it starts when the deadline needs it to |
| An access point admits a request and then sends nothing | It is given up 1 s after the deadline, by when any fallback is long under way |
| An access point is on an older placement, or shows a forged record | The tablet takes no placed copies from it. It still takes relayed and staged ones |
