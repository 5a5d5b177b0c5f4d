# Confirming reports from end to end

After a silent backhaul of 45 s, the history had one refusal of five and said that nothing was missing. Each hop forgot a report once it had written it to the next, and the leader guessed: a restart from a counter's size, and an outage from a look every 2 s.
The rule is now that each report counts once, or its period is named as missing.

## Who keeps a report

Only the chosen rows were built. The others were turned down by argument.

| against a site that dies | |
| --- | --- |
| Name each restart as missing | Among 12,000 sites some are always restarting, so every answer would be incomplete |
| The site saves reports to its disk | A sync in each hello, ages by a clock that may boot at 1970, and nothing for a site that never returns |
| **The tablet keeps each until a welcome says that the leader has it** | Chosen. It asks 5 s later, and gives it to the next site if the first can't say. After three different sites it leaves it to them, so that short contacts don't repeat it for ever |

| when the leader confirms | |
| --- | --- |
| On hearing | A gap names the minute before it. A backlog of an hour ago would be lost with the leader's batch, and nothing would name that hour |
| When two nodes have the batch | That takes up to 30 s, which is longer than most contacts. Nearly every report would come twice |
| **On hearing, unless it tells of more than 55 s ago** | Chosen. The leader answers "not yet" for a late one, and the sender repeats it every 10 s. A node keeps nothing, so a change of leader needs no code |

A new leader still can't tell whether a report from before its term is in the last one's sums. It leaves it out, as before, and now names that vehicle and time. Incidents carry marks, and always count.
I first meant to let a report say that it had never been sent. With a copy at the tablet and one at the site, neither can know that. It holds only for what a tablet saves unsent as it stops.
It saves the unconfirmed ones too, [at a cost](bugs/stopped-tablet-forgets-unconfirmed-reports.md).

A lack is a row in the batch that learns of it, with the name of its site or vehicle. Without names, one parked bus would make the whole city's answer look incomplete.

A beat that waits in a silent link, or in a paused node's socket, arrives with the ages that it left with. So beats and summaries carry their sender's steady clock, and the receiver adds what each took beyond the quickest of the last minutes.

## Held against a record

Three nodes, four sites and eight tablets ran as processes for about six minutes a run. Four tablets with full disks were refused every 7 s, and four played. Each site suffered a fault every 15 to 45 s: a silent backhaul, a kill, both, a stop, a pause, or its tablet's stop.
Leaders and followers were killed, stopped and paused. Each refusal, each site's own metric four times a second, and the status five times a second were held against the answers. The script is not in the repository.

| run | refusals | as incidents | disagreements outside the named periods |
| --- | --- | --- | --- |
| release 6, with two orderly changes of leader | 214 | 9 | 257, nearly all since it counts no refusal of a full disk |
| the same faults | 214 | 214 | none in incidents, sums or outages |
| another seed, with one orderly change | 187 | 187 | the same |
| two leaders killed, one paused and one stopped | 181 | 159 | none |
| half of the sites and tablets on release 6 | 97 | 96 | none |
| a leader paused, killed and stopped | 194 | 187 | **2.4 MB of one site** |
| the same, after the fix below | 194 | 183 | none |

The first three say nothing of bytes: my script counted those sent to neighbours too. No refusal was ever there twice.
An orderly change of leader was a gap of 5.1 s, a pause 8 s, and a death 9 to 20 s. For incidents each is named from a minute before.

The miss was a site whose backhaul was silent over an election. The next leader named its bytes from the start of its own term, but the last word had come long before.
The outage's start would not do, since a site that flaps is found down late. Each batch now lists the sites that owe a counter, and an answer names those that a gap follows.

## The cost

Release 6 and this code ran in turn, on four cores of a machine with a load of 50 to 120. The processes also had the other changes of that day.

| for 12,000 sites | release 6 | now |
| --- | --- | --- |
| the leader's process, in cores, over four times 30 s with idle agents | 0.52, 0.52, 0.54, 0.63 | 0.60, 0.58, 0.57, 0.73 |
| a follower's | 0.38 to 0.42 | 0.39 to 0.58 |
| a site's bytes a second, up and down | 207 to 211, 18 to 23 | 215 to 226, 18 to 26 |
| until all had enrolled and were up | 48, 49 s | 64, 71 s |
| a second's summaries with 7,000 reports, decoded and counted (`BenchmarkHearACity`) | 38, 41, 38 ms | 51, 39, 40 ms |
| a look at the sites, every 2 s (`BenchmarkLookAtSites`) | 3.6, 4.4, 4.3 ms | 2.1, 1.9, 2.0 ms |

So the leader took 0.07 of a core more in the mean, and the two ranges overlap. I did not find out why the start was slower. Repeats were not measured: the last report of a contact that ends within 5 s comes twice, and so do all that a site took while it was cut off, if their tablets moved on.
Each report also costs its site one more small hello.

## What stays open

A tablet that loses power loses what it had given to nobody, and no period is named. Saving each report would put a sync every 15 s on spools that are already too slow. And naming each unclean stop would mark every night of every bus.

A tablet leaves a report to the sites after three have taken it, or when it has 64 newer ones, which is 16 minutes of viewing at a site that is cut off. If those sites all restart before they reach the leader, only their bytes are named.
To make no new report while 64 wait would lose nothing there, but would leave all later news with the tablet alone, where a power cut takes it. The likely fix is a tablet's word for the period that it gave up, which sites and nodes now refuse from a tablet.

A disk that has had no 256 KiB free since the tablet started, and has no chunk to give up, takes no last report.
