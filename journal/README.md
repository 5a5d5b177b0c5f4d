# The journal

Why roadside is as it is. Each entry has one decision: the problem, the options with their figures, what failed, and the choice.
Entries are not kept up to date, so a later one may overturn an earlier. [The manual](../README.md#documentation) describes today's product.

[bugs/](bugs) has one file for each bug, named after what went wrong. [Open ones](../docs/known-issues.md) are listed in the manual.

Begin with [the choice of design](00-reading-and-design.md), and [where the time goes](where-the-time-goes.md).

## Placement

| entry | result |
| --- | --- |
| [planner](planner.md) | Chunks are grouped in lanes, and each lane ranks the sites by what a miss costs |
| [planner-speed](planner-speed.md) | A whole street plan took 760 s of processor time. Bit sets of bundled journeys halved a district's |
| [replanning](replanning.md) | A new plan keeps copies in place, and one that doesn't fit goes out in parts |
| [levels-only](levels-only.md) | A change of titles moves only their levels, and ranks no lane again |
| [reserve](reserve.md) | The 9% of each disk that is kept for repair holds extra copies until it is needed |
| [republish](republish.md) | A new version takes the old one's lanes, and so keeps its copies |
| [following-demand](following-demand.md) | Sites draw spare copies of a surprise hit, with no new plan |
| [jam-placement](jam-placement.md) | Roads that jam get more of the small rungs |
| [events](events.md) | The origin plans for announced crowds, and doesn't take maintenance for a power cut |
| [copies-that-are-taken](copies-that-are-taken.md) | Second copies for late chunks alone gained 3 to 7% on small cities, and nothing on the whole one |
| [ladders-for-real](ladders-for-real.md) | The origin places a ladder's rungs together, as the simulator did |
| [stock](stock.md) | Tablets of 128 GB that carry popular chunks lose far less picture |
| [depot](depot.md) | A box holds 2 TB of stock, starts in a second, and fills at a gigabit. Its seats need 8 GB to read ahead in |
| [floor](floor.md) | A lower bound on the loss, by link prices, came nowhere near us |

## Rollout and repair

| entry | result |
| --- | --- |
| [rollout](rollout.md) | Every order and report is a whole state, and never a command |
| [filling](filling.md) | Sites fill from their peers, so that the origin sends about a fifth |
| [staging-or-filling](staging-or-filling.md) | Staging goes first, since filling first makes twenty times as many chunks late |
| [release](release.md) | A part of a release that takes all the room is a barrier, and then the busy sites decide |
| [steps](steps.md) | Each step of a release is planned from the active placement alone |
| [step-deadline](step-deadline.md) | One deadline for each step replaced many rules. The plainest form lost 10 to 27% |
| [slow-sites](slow-sites.md) | A slow site gets the early chunks first, and holds no release up |
| [nights](nights.md) | Nightly releases did pile up, and a discount eases that |
| [time-left](time-left.md) | A release's time left goes by the slowest site, and not the mean |
| [repair](repair.md) | Single chunks are repaired in rounds, and the bulk waits for the power to return |
| [early-chunks](early-chunks.md) | A repair of early chunks takes the place of a release's step |
| [repair-first](repair-first.md) | A cut sets a running plan aside, and purges make no placements of their own |
| [last-copies](last-copies.md) | One rule keeps a chunk's last copy, and the checker follows it |
| [silence-and-stalls](silence-and-stalls.md) | A fault at the origin casts doubt on the verdicts that it may have touched |
| [flapping](flapping.md) | The leader waits for a site that keeps coming back, and a release takes a tenth of the placements |
| [patches](patches.md) | Sites are sent what has changed in the track table |
| [share-lists](share-lists.md) | A site keeps a list of its share in memory, and the table in a file |

## The leader

| entry | result |
| --- | --- |
| [leader-election](leader-election.md) | A claim that is rewritten elects faster than etcd's own election |
| [control-streams](control-streams.md) | One stream for each site carries orders, tables and heartbeats |
| [busy-leader](busy-leader.md) | With 12,000 agents and 8,000 ladders, a repair took 76 s and leaders were lost |
| [leader-parts](leader-parts.md) | `rollout.Leader` was split into parts |
| [surveys](surveys.md) | The leader's term was split, and the status needs none of its locks |

## What a tablet fetches

| entry | result |
| --- | --- |
| [tablet-worth](tablet-worth.md) | Requests bid for links, and a chunk that is late already bids less |
| [one-policy](one-policy.md) | One policy by prices replaced 94 fitted constants |
| [ladder](ladder.md) | Rungs are raised from the lowest, nearest block first |
| [picture](picture.md) | Nine tenths of the loss is at the fifth of sites where both links are full |
| [egress](egress.md) | The origin mostly sent middle rungs that had too few holders, so those get relay copies of their own |
| [evening-room](evening-room.md) | A central schedule gains by knowing, and no change to bids or airtime came nearer to it |
| [ferrying](ferrying.md) | An honest broker gained 2 to 7% on small cities and 0.6% on the whole one, so it was not built |
| [full-radios-alike](full-radios-alike.md) | Full radios pass over the same views, so a second copy behind one counts for less |
| [late-chunks](late-chunks.md) | Views that never caught up, starts and full districts made the plain evening late |
| [rush](rush.md) | Every link of the jam is nearly full, so its stall does not halve |
| [jams](jams.md) | A surcharge at crowded sites, and early chunks first, cut the stalls in a jam |
| [lit-sites-beside-a-cut](lit-sites-beside-a-cut.md) | Why views stall at sites that have power, beside a cut |
| [last-resort](last-resort.md) | A rung of 1/32 lies outside the ladder, and is fetched only in place of a stall |
| [insurance](insurance.md) | Without one, a view fetches the lowest rung first in a crowd that the radio can't carry. Doing so in smaller crowds cost more than it spared |
| [starved-sites](starved-sites.md) | A jam's last stalls are at a few crowded sites with a weak signal, so a view brings the last resort for its stay there |
| [queue-places](queue-places.md) | A crowd's relays filled a site's queue and kept the radio from sending its copies, so they get only part of it |
| [pacing](pacing.md) | The origin paces a full district's cellular by a horizon, which gains little by itself |
| [quick-start](quick-start.md) | A view starts one rung above the lowest, with its outline in the look-up |
| [recorded-roads](recorded-roads.md) | On real drives' traces, a view builds its cushion before its picture |
| [guide](guide.md) | The origin answers each contact with the road ahead, in about 4 kB |
| [routes](routes.md) | A tablet turns a polyline or a line into sites by itself |
| [allowance](allowance.md) | A monthly allowance sets the price of cellular for the whole fleet |

## Links

| entry | result |
| --- | --- |
| [contact-protocol](contact-protocol.md) | A waiting tablet asks for signs of life, and gives a silent site up within 1 s |
| [airtime](airtime.md) | The scheduler shares a radio by time, at measured rates |
| [sending](sending.md) | One window, BBR after a stray loss, and further connections under one TLS session fill every link |
| [radio-measuring](radio-measuring.md) | A tablet's rate is read from the kernel's state of its socket |
| [keeping-admissions](keeping-admissions.md) | Pulls are paced to keep admissions on a link whose queue isn't ours |
| [real-links](real-links.md) | Receive windows for backhauls with a real round trip, since replaced |
| [backhaul-sending](backhaul-sending.md) | The sender fills the backhaul, and two budgets at the site say whose bytes come first |
| [far-relays](far-relays.md) | A ninth of a long backhaul went to chunks that were pulled again, so a given-up pull is kept for 5 s. Strict order idles the link |
| [publishing-from-afar](publishing-from-afar.md) | A title makes room for the next when its last batch is under way, and first uploads wait for the probes |
| [neighbours](neighbours.md) | Relays come from neighbours, found by a sample of each lane's ranking |
| [neighbours-on-real-links](neighbours-on-real-links.md) | Sites measure their uplinks and reach, and those behind NAT call back |
| [town-gap](town-gap.md) | Why real processes lose more than the simulator: slow starts taken for slow links, and backhauls that are not kept full |
| [shipped-evenings](shipped-evenings.md) | Worst evenings with 3 MB chunks on rough links: three faults, the gap to the simulator, and six changes that did not close it |
| [packet-size](packet-size.md) | A site finds a backhaul that drops large packets, and works within it |
| [look-ups-back-off](look-ups-back-off.md) | Each repeat cost a starved origin three handshakes. Rests make that milder, and the origin must do the rest |
| [roaming](roaming.md) | Deleting the neighbour entry took a roam from 27 s to 1.15 |
| [wifi](wifi.md) | Shipped settings take the time without data in a contact from 3 s to 0.6. A vehicle leaves a site that refuses, and stays away |

## The access point

| entry | result |
| --- | --- |
| [chunk-store](chunk-store.md) | An index that never names a torn chunk, and opens within 2 s |
| [verified-serving](verified-serving.md) | A chunk is read twice: to verify it, and piece by piece to send it |
| [one-pass](one-pass.md) | Saved tags let each piece go as it is read, which nearly doubles what a slow disk sends |
| [relays-in-memory](relays-in-memory.md) | Only a track's second viewer's relays are written to disk |
| [failing-disks](failing-disks.md) | A failed read is not taken for damage |
| [router](router.md) | What a crowd costs a router's processor, and when a site takes no more tablets |
| [wake-ups](wake-ups.md) | What a request, a contact and an idle second cost |
| [disk-calls](disk-calls.md) | One guard covers all calls to a disk that may hang |
| [disk-kinds](disk-kinds.md) | A test hangs, fails and fills each kind of file in turn |

## Players

| entry | result |
| --- | --- |
| [playhead](playhead.md) | Deadlines come from a playing clock, since an HLS player tells nothing |
| [players](players.md) | A player is shown one variant, and the tablet chooses the rung |
| [mixing](mixing.md) | Rungs are mixed only if their bytes allow it, whatever the playlist says |
| [av1](av1.md) | AV1's key frames state their own size, so its rungs mix, also in published titles |
| [screens](screens.md) | A player gets the rung that fills its screen, in its thriftiest codec, and only those are placed |
| [fetching-ahead](fetching-ahead.md) | Open details, next episodes and bookmarks are fetched in idle time |
| [sound](sound.md) | The sound's size follows the link too |
| [licensed-films](licensed-films.md) | Ladders under common encryption can be mixed after all |
| [waiting](waiting.md) | A second process holds the port, so that a restart ends no film |
| [one-body](one-body.md) | Each chunk's URL has one body, also across retries and ranges |
| [tablet-processor](tablet-processor.md) | Batches took a tablet's processor time to a third |
| [passenger-page](passenger-page.md) | The list of titles travels as a signed look-up |
| [page-faults](page-faults.md) | Faults of the pages, found in a browser |
| [seats-share-links](seats-share-links.md) | One scheduler gives a vehicle's seats their turns at the radio and the modem |
| [seats](seats.md) | A passenger is known by a cookie, the operator by address, and a flood turns over only its own seats |
| [outgoing-chunks](outgoing-chunks.md) | A half-sent chunk moves to the disk, or a request waits before its first byte |
| [forty-seats](forty-seats.md) | Each bound of a box and a site, held against forty players |

## The origin

| entry | result |
| --- | --- |
| [origin-store](origin-store.md) | Chunks are synced in packs, and not as files of their own |
| [origin-disks](origin-disks.md) | Marks, witnesses and a seal find a node that has forgotten |
| [origin-rollback](origin-rollback.md) | When a restarted node may vote |
| [origin-damage](origin-damage.md) | A checksum of each record finds damage that nothing had read |
| [origin-deleting](origin-deleting.md) | The origin deletes nothing on a name, a hint or a count alone |
| [purge](purge.md) | A fence keeps a purge from deleting what a publish has counted |
| [origin-sweep-in-steps](origin-sweep-in-steps.md) | A purge of 1,500 titles holds up no read or publish |
| [origin-parts](origin-parts.md) | A node is parts that are handed what they need, and no type has over 60 methods |
| [origin-graves](origin-graves.md) | A purged title leaves 12 bytes |
| [origin-saved-index](origin-saved-index.md) | An index in Pebble lets a node start without reading its packs |
| [origin-year](origin-year.md) | 53 million chunks, and a year of nights in under an hour |
| [origin-bucket-packs](origin-bucket-packs.md) | Chunks are uploaded to a bucket loose, and packed afterwards |
| [outside-etcd-majority](outside-etcd-majority.md) | An outside etcd needs a majority of origin nodes too |
| [serving-nodes](serving-nodes.md) | Nodes that only serve carry the city's connections |
| [overload](overload.md) | A node refuses work early, to keep etcd alive under a flood |
| [look-ups-after-a-partition](look-ups-after-a-partition.md) | Why a node took seconds to answer after a partition |
| [backup-in-turn](backup-in-turn.md) | Backups and scrubs of 50 TB go in turn, and a restore begins a new era |
| [mending](mending.md) | A lost chunk comes back from a backup or a site |
| [inventory](inventory.md) | A site deletes only what it has compared with the origin's whole list of losses |
| [backup-age](backup-age.md) | The origin keeps the age of the last whole backup, and an alert watches it |
| [turnstile](turnstile.md) | An origin that is short of processor time serves nodes, staff, sites and then tablets |
| [homes](homes.md) | Each device has a home among the nodes, and goes back to it |

## Who may have what

| entry | result |
| --- | --- |
| [doors](doors.md) | Every client has a certificate, and bounds on what it may take |
| [roles](roles.md) | One table of routes says which role may call each |
| [revocations](revocations.md) | Revocations are signed, and outlast restores and rotations |
| [embargo](embargo.md) | The servers keep an embargo, by passes |
| [purge-ledger](purge-ledger.md) | Servers learn which versions were purged |
| [leases](leases.md) | Views begin without the origin, and changes wait a term |
| [settings-with-each-view](settings-with-each-view.md) | Signed settings come with each look-up and lease |
| [prompt-no-without-a-pass](prompt-no-without-a-pass.md) | A client with no pass may wait 750 ms for its verdict |
| [withheld-list](withheld-list.md) | One signed list replaces the ledgers of revocations and purges, and outlasts a restore |
| [sites-and-the-list](sites-and-the-list.md) | A site goes by that list, and doubts no pass |
| [tablet-and-the-list](tablet-and-the-list.md) | A tablet's ban is the list's entry for it |
| [tying-passes](tying-passes.md) | The server that sees a tablet ties a pass to it, by a salted hash |
| [held-titles](held-titles.md) | A hand-back holds a title, and never deletes its film. That replaces heirs |
| [trial-keys](trial-keys.md) | A trial has unrelated keys, and clusters that share keys take nothing from each other |
| [list-history](list-history.md) | Epochs show a fork of the list, however far the cluster has gone on |

## Publishing

| entry | result |
| --- | --- |
| [manifest](manifest.md) | Files are runs of chunks, and playlists are never rewritten |
| [publishing](publishing.md) | A package's framing and timestamps are read before it is acknowledged |
| [accounting-for-a-video](accounting-for-a-video.md) | Three rules account for a video's bytes, frames and streams |
| [following-each-stream](following-each-stream.md) | Each stream is followed from the file to the title |
| [dash-kept-cut-or-refused](dash-kept-cut-or-refused.md) | Only DASH of another form is cut, and a flawed one is refused |
| [last-resort-for-every-title](last-resort-for-every-title.md) | A last resort is made of a title's own chunks, frame for frame, and no playlist lists it |
| [ffmpeg-5-to-9](ffmpeg-5-to-9.md) | The cutter takes its facts from outputs made for programs, and works with every ffmpeg from 5.1 |
| [publishing-a-night](publishing-a-night.md) | Publishers share a night's titles by claims at the origin |
| [release-list-columns](release-list-columns.md) | A column that may hold a licence date is never dropped silently |

## Operating and planning

| entry | result |
| --- | --- |
| [operator-page](operator-page.md) | The console is a gateway on the operator's loopback |
| [passengers](passengers.md) | Tablets report what passengers get, since nobody asks a dead radio |
| [status-figures](status-figures.md) | What the status counts, and for how long |
| [devices-and-settings](devices-and-settings.md) | The origin lists devices, and sends them central settings |
| [groups-of-tablets](groups-of-tablets.md) | A flag puts a tablet in a group, and all groups' settings travel in one signed copy |
| [counting-cellular](counting-cellular.md) | Cellular is counted as viewing time is, and kept until the origin has saved it |
| [bounds-on-counts](bounds-on-counts.md) | Viewing time and cellular are bounded by the time that has passed |
| [history](history.md) | Ninety days are Parquet files that say whose records they have, so copying them counts nothing twice |
| [reports-confirmed](reports-confirmed.md) | A report is kept until the leader has it, or its period is named as missing |
| [openapi-and-dashboard](openapi-and-dashboard.md) | The API's description is made from the table of routes |
| [tables](tables.md) | One reader takes every table, as spreadsheets save them |
| [site-lists](site-lists.md) | A newer list's sites are paired by name and position |
| [lists-and-commands](lists-and-commands.md) | A list changes only what it has changed since it was last read |
| [import](import.md) | Timetables, traces and made-up trips all become timed paths |
| [likely-city](likely-city.md) | An import assumes 8,000 titles and street links, and says so |
| [where-to-spend](where-to-spend.md) | The report chooses purchases in a fluid model, and simulates the result |

## Simulation and drills

| entry | result |
| --- | --- |
| [simulator](simulator.md) | Exact events inside one-second steps, the same on any number of cores |
| [simulator-charges](simulator-charges.md) | Two things that the simulator got for free |
| [account](account.md) | The simulator says where airtime and backhaul went |
| [last-resort-in-scenarios](last-resort-in-scenarios.md) | A rung of 1/32 all but ends a jam's stalls, and costs the usual evening a tenth |
| [checker](checker.md) | A rule for each promise, in place of a search for a linear order |
| [shaping](shaping.md) | Drills shape their own sockets, and need no root |
| [drill-set-up](drill-set-up.md) | A depot on each machine brings a thousand sites to time 0 |
| [drill-processor](drill-processor.md) | A drill's processor time fell only to 0.85, against an aim of 0.45 |
| [unscaled-run](unscaled-run.md) | The shipped programs showed that vehicles leave without a word |
| [rough-links](rough-links.md) | One emulator gives the unscaled drill lost packets, round trips and NAT |
| [worst-evening](worst-evening.md) | At 12,000 real processes the simulator is right about viewers |
| [thousand-sites](thousand-sites.md) | Real neighbours carry 28% of the relays, where the simulator says 52% |
| [where-the-time-goes](where-the-time-goes.md) | The evening's tail is the busiest tenth of the sites, and real views were slow to open |
| [broken-admissions](broken-admissions.md) | Late verdicts came from starved processes, and broken admissions from the cut |
| [four-times](four-times.md) | Service holds at four times the city |
| [cost-of-fixes](cost-of-fixes.md) | What a round of fixes cost in speed |
| [against-release-5](against-release-5.md) | This release beside the last and the first: far better on rough links, and 2% better in the simulated city |
| [earlier-figures](earlier-figures.md) | The city's figures of earlier releases |
| [earlier-rollouts](earlier-rollouts.md) | Their figures for release and repair |
| [earlier-drills](earlier-drills.md) | Their drills |

## Tests and checks

| entry | result |
| --- | --- |
| [independent-check](independent-check.md) | The promises, checked from the documents alone |
| [seventh-check](seventh-check.md) | The same, with leases, buckets and embargoes |
| [eighth-check](eighth-check.md) | Twelve recorded runs, with fewer allowances |
| [ninth-check](ninth-check.md) | Twelve more, with 674 faults and 4.8 million checks |
| [promises-listed](promises-listed.md) | What the brief and the manual promise, and which run tried each |
| [last-check](last-check.md) | Twelve recorded runs with restores, seats and an upgrade, and two faults that they led to |
| [embargo-check](embargo-check.md) | Half an hour's attempt on an embargo |
| [withheld-check](withheld-check.md) | Two checks under faults and restores, and the cases in which a barred film played |
| [withheld-heirs](withheld-heirs.md) | A restored origin makes a lost version again, so a purge of old details loses no film; and the leaks after trials and horizons |
| [withheld-by-title](withheld-by-title.md) | Titles in the list, a stamp for each term, a horizon for old purges, and trial restores |
| [upgrade-check](upgrade-check.md) | A whole upgrade, from every earlier release's folders |
| [unsteady-tests](unsteady-tests.md) | Tests that failed now and then, and their causes |
| [quick-tests](quick-tests.md) | All tests run side by side, with their files in memory |
| [players-on-a-stalling-machine](players-on-a-stalling-machine.md) | The players' tests, with stalled disks and processes |
| [changed-tests](changed-tests.md) | Changed tests, read by somebody who changed none |
| [strict-again](strict-again.md) | Eased tests were made strict again, and one had hidden a bug |
| [second-reading-of-tests](second-reading-of-tests.md) | A second reading of those |
| [third-reading-of-tests](third-reading-of-tests.md) | Planted faults found gaps in the tests of the one list, and a lost check hid a bug |
| [fourth-reading-of-tests](fourth-reading-of-tests.md) | Deleted mechanisms had taken three behaviours with them |
| [virtual-time-check](virtual-time-check.md) | Of 36 planted faults, tests in virtual time had lost three, and a lock held across a write could hang them. Of 113 in the tablet, they had lost four slow system calls |
| [last-changes-read](last-changes-read.md) | A reader of the last changes found six bugs, and no title was lost under faults on far links |
| [tablet-virtual-time](tablet-virtual-time.md) | 101 of the tablet's tests take 67 s in place of 280, and 21 of them use a real origin and real sites |
| [design-review](design-review.md) | Two readings of the code by strangers |
| [layout](layout.md) | The folders follow a chunk's way |
| [tablet-parts](tablet-parts.md) | The tablet is an engine and 13 parts, each with its own lock |
| [older-programs](older-programs.md) | Programs of the release before the last are refused by what they lack |
| [new-reader](new-reader.md) | What a new reader stumbled on |
| [open-bugs](open-bugs.md) | Leads that were seen once or twice, or only read |
| [leads-commands](leads-commands.md) | Leads on commands |
| [leads-files-as-people-save-them](leads-files-as-people-save-them.md) | Each input, saved in 30 to 67 ways |
| [leads-fleet](leads-fleet.md) | Leads on the fleet |
| [leads-keys](leads-keys.md) | Leads on keys and revocation |
| [leads-origin](leads-origin.md) | Leads on the origin's nodes |
| [leads-release-lists](leads-release-lists.md) | Leads on release lists |
| [leads-simulator](leads-simulator.md) | A simulated power cut that seemed to hang |
| [leads-stores](leads-stores.md) | Leads on backups, buckets and outside etcds |
