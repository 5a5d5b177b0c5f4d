# A count never exceeds what could have happened

Studios are paid by viewing time, and the fleet's picture is rationed by its cellular. Independent tests of the real programs made both far too large.

| what was done | what was counted |
| --- | --- |
| mpv played for 10 s of a film of 600 s | 600 s, which it had read ahead |
| An app reported 36,000 s, 6 s into a film of 16 s | 36,000 s |
| hls.js showed 13 thumbnails during 64 s of film | 124 s, and 25 MB of cellular against 4 kB |
| One faulty tablet reported 10 GB and an hour's stall in each of 4,200 hellos | A fleet's 40 TB in 70 s, so all cellular had the smallest picture for the month |

The other half of the rule pulls against the first: a film that is really watched, at up to twice the speed, counts in full.

## Viewing time

A stock player says nothing of what it shows. One that has read ten minutes ahead and plays them sends the same requests as one that is closed at once.

| option | why, or why not |
| --- | --- |
| Drop what is given beyond the time that has passed | It loses the film of a player that reads ahead and then plays it all |
| Hold each chunk back until it could be due | It is exact, and was our first choice. By reading, it costs picture and stalls. hls.js keeps up to 600 s, and takes a held chunk for a link of twice its present rate, so it would not step up. mpv stalls when its passenger skips through its buffer, or plays at over twice the speed. Not built |
| Count all that was given, as the time passes | mpv's ten seconds still become 600, only later |
| Count it while the player has a connection open | A browser keeps its connections for minutes after the page is closed, and other players close theirs in mid-film |
| **Count it as the time passes, at each sign that the player is still there** | Chosen. No chunk is handed over any later than before |

`viewing.Playtime` holds the rule, and `claimant.count` is its one caller. The signs are these:

- In mid-film, the next request. A player that plays on must make one before it runs out. At first only a request that got its chunk counted, so a browser that played its 600 s during an outage counted 50.
- Once the player has the last chunk it needs to make none, so the rest counts by time alone. That is saved, and outlasts a restart and the view itself.
- ffmpeg's hanging up ends that. We watched mpv's sockets after it had read a whole film: its two connections stay open for as long as it plays. So the tablet no longer closes them when they are idle. They say something only if one has carried two chunks, since ffmpeg reuses none for encrypted segments.
  They must also be ffmpeg's own, which its `Connection: keep-alive` shows. An independent test put nginx between, which closes an idle connection after 60 s, and a film of 300 s counted 131.
  That test also had mpv begin at 200 s and seek back. It then joins what it reads to what it had, and asks for the last chunk on a new connection, so its leaving went unseen and 11 s counted 132, and rising.
  So reuse is remembered across a seek, but only for four new connections, since a film may be encrypted after a clear lead.

One allowance of twice the time plus a buffer would count 170 s for a minute in mpv. So there are two, of which the larger holds: the time plus 50 s, and twice the time plus 10 s. That minute counts 130 s.
Time in which a player has nothing in hand earns no credit, or an hour's pause would let the next seek count a whole buffer.

A report is a total, and an app may send just one, so its credit does add up: twice the view's age, plus 30 s. A report of more is cut down. To refuse it would count nothing for a passenger who watches at three times the speed.

On real processes, with mpv holding the whole film:

| mpv | counted |
| --- | --- |
| Plays 300 s at twice the speed | 300 s |
| The same, encrypted | 300 s |
| The same, and the tablet is killed after 20 s | 300 s |
| Plays 130 s of 600 at the ordinary speed, and is closed | 270 s |

### Thumbnails

An I-frame playlist names ranges of the film's own segments, so a request was taken for a seek. Leaving those playlists out would mend only the mixed playlist, and cost the passenger the thumbnails.
The tablet now knows a preview by its range, and fetches its chunk with no stream. A chunk can only be verified whole, so cellular is not used for 30 kB of 3 MB.

We first asked the access point for its idle time. Nothing was counted and no cellular spent, but 11 of 12 thumbnails were refused, since a site relays no such request. With a bid of 0.4 all 12 came, in 1.6 s each over a backhaul of 20 Mbps.

## Cellular

The tablet above used the figure of c202f09c's tablets, which is now ignored. That was no fix. Claims were bounded for each meter and each sender, but a tablet draws its own meters' numbers, and the origin saw only the access point that passed a claim on.
We gave a faulty tablet today's claims, 2 GB on a new meter ten times a second, for 70 s:

| credential | way | aa21c153 | by time and seats |
| --- | --- | --- | --- |
| its own | an access point | 114 GB | 4 GB |
| its own | cellular | 116 GB | 4 GB |
| the shared one | an access point | 114 GB | 6 GB |
| the shared one | cellular | 116 GB | 6 GB |

Before, it went on at 1 GB a second, which is 40 TB in 11 hours. Its reports of an hour's play each came to 2,520,000 s, and now to 6,400.

### First by time and seats

A claim had to fit three accounts: its meter's, its tablet's credential's, and that of the way by which it came. None would do alone: meters are drawn anew, tablets move, and credentials are shared.
An access point adds the credential's name, but only to a claim with no titles.

| choice | why |
| --- | --- |
| The excess waits, and is not dropped | A bound that is too low then costs time, and no byte. A faulty tablet is counted at its bound until somebody acts, so the status names it and the count can be corrected |
| The tablet says its seats, as the most views that it has had at once | A flag would be wrong by default on a box that serves a bus. A made-up number gains at most a modem's 400 Mbps |
| Credit goes back to 4 GB at each claim | The old allowance added up, so a quiet month bought one claim of any size |
| But not while a larger statement waits | By reading, a tablet's small new claims would otherwise keep its earlier run's backlog out for good |
| A credential under which several vehicles check in gets a modem for each | Otherwise a fleet that shares one would be counted as one tablet |

A correction downward also forgets the demand that the ration has learned, since that has the false bytes in it for a week.

### Then by what was sent

An independent test and review found four gaps in that:

| tablets | counted |
| --- | --- |
| 100 honest ones on one credential of the operator's making, with no vehicle's name | 4.8 of 30 GB, where aa21c153 counted all |
| A faulty one on `tablet.pem`, with a new meter at each access point | 480 GB an hour |
| A faulty one that makes up its seats | 130 TB a month, by reading |
| A faulty one that puts a title in its claim, so that the site adds no name | It escapes its credential's bound, by reading |

The first two send the same claims, so no rule about claims alone can close both. But cellular comes from the origin, which can count it.

| option | why, or why not |
| --- | --- |
| No bound for a credential, or a wider one for each new meter | It mends the first, and makes the second general |
| A smaller lead for a new meter | 1 GB would pass the second's test, and only turn four days into sixteen |
| Count what was sent, and drop the claims | It loses licences, requests and a dead node's bytes, and the count would no longer equal the tablets' own |
| One account for the fleet | A faulty tablet would make everybody's claims wait, and could not be named |
| Save what was sent in etcd | A row for each credential in each save, for a number that is only a bound. Not built |
| **An account for each credential, which earns what it is sent** | Chosen. Seats, vehicles, the meter's account and the exception for `tablet.pem` are all deleted |

Each node, also one that only serves, adds up its answers' sizes by credential (`viewing.Tally`), and its summaries take them to the leader. They have no title, and are never stored.

| choice | why |
| --- | --- |
| A byte sent is worth 1.25 | A new leader knows of no earlier bytes, and claims are five minutes behind. The quarter works that off in 20 minutes of the same traffic. It also covers headers, requests and licences, which we have not measured apart |
| The 4 GB and 25 Mbps stay | So a backlog always drains, even with no traffic, or behind nodes of aa21c153, which tell of nothing |
| What is not claimed fades in a day | Otherwise a month's quarter could be claimed at once. A tablet that returns after days has only its last minutes to claim, which the 4 GB cover |
| Claims with no name share what no named claim has taken | Sites of aa21c153 add no name, nor does an open catalogue's stranger have one |
| An address has no account | It had one at first. On real processes that held back 20 honest tablets at one address, as it would behind a carrier's NAT, and their name is proven anyway |
| A claim with both titles and cellular is refused | No release's tablet makes one |

At first the fleet's account stopped at zero. An independent test had a faulty tablet with no name claim each second, ahead of honest ones that claimed every five minutes.
It took all that they were sent, and their own account still paid them: 227 GB were made up beside their 144. The account now goes into debt, which does not fade, and under 88 GB are, of which 49 are earned by time.

On real processes, 20 tablets on one credential with no vehicle's name fetched 10.01 GB from three nodes in about a minute, and the leader was killed half-way.
By time and seats, 6.12 GB had been counted four minutes after the start, and the credential was named. By what was sent, all but the last 40 kB were counted after 103 s, and nothing was named. Each is one run.

### Then with an end to what time earns

25 Mbps for good is 8 TB a month, and a stolen access point that made up names had 400 Mbps, or 130 TB. But time's credit is only for bytes that an earlier leader knew of, and a tablet has at most ten minutes of those.

| option | why, or why not |
| --- | --- |
| A lower rate | A box's honest backlog of 12 GB would wait for days |
| Credit only in a leader's first hour | A bus that was parked over the change claims in the morning |
| **The same rate, up to 30 GB that were not sent, which come back at 100 kbps** | Chosen. An access point has the same sum for all the names that it brings, and what was sent passes it freely |

An account is kept until that sum is back, since an hour's silence used to buy a new 4 GB. In a test, a month of made-up claims adds under 70 GB, by a tablet or by a site.
The cost is that a credential whose tablets spend over 1 GB a day on handshakes, reports and licences needs four times as much in films to cover that. Otherwise the rest waits, and the status names it.

## The passengers' figures

These are only five minutes' sample, so their excess is dropped. The leader bounds them by vehicle, and by the access point or address for a tablet that gives no vehicle, or many (`experience.seats`).
To bound them by credential, an access point would have to send its name beside the tablet's route, which a vehicle with no name is promised that it does not. A vehicle may have many tablets, so each gets 40 seats.

## What is left

- A player other than ffmpeg that has read to the film's end, and is closed, is counted to the end. Of real players only hls.js is known to read more than a minute ahead: up to 60 MB or 600 s.
- A player that reads far ahead at the ordinary speed counts up to twice its time, since it might be playing at twice the speed.
- A copy of a spool could not be told from a restart, and counted the waiting time again. The meter now saves its boot and folder, and anywhere else that time counts only at its player's next request. So a reboot loses the rest of a film that a player on another device had read to its end.
- A faulty tablet can still add 30 GB under each leader and 1 GB a day, if nobody reads the status. On a shared credential, or with none, it can also take the quarter, and its fellows' claims may then wait behind its own.
- If a new leader finds a credential with over 4 GB unclaimed and no more traffic, the rest is counted at 25 Mbps up to 30 GB, and the status names it meanwhile.
- A stolen access point that makes up names can add as much. With real names it can also claim what those were sent, before they do.

## Tests

`TestAViewCountsAllThatWasPlayedAndNoMoreThanCouldHaveBeen` in model/viewing plays 200 seeded players against both halves of the rule. `playtime_test.go` and `preview_test.go` in tablet have the signs and the previews.
`modems_test.go`, `seats_test.go` and the fleet's `overclaims_test.go` have faulty and honest tablets.
