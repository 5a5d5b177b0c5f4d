# The servers keep an embargo

## The problem

Only the tablet's own code kept a title's dates. With `tablet.pem` alone, on real processes, a film with `--from 2099-01-01` came out whole in two ways:
its look-up named the manifest, and the placement named its tracks, which gave the hashes at the origin and the bytes at an access point.
Withdrawn and ended titles came out in the same ways, and so did purged chunks while a lost manifest held the sweep up.

A fix had to leave five things standing: filling ahead, views that outlive the origin, an access point with a quarter of a core,
an origin with 53 million chunks, and programs of 04da27c during an upgrade.

## The rule

A tablet gets a version's manifest, hashes or chunks only if the origin finds it open now, or the tablet shows a pass for it.
A pass is the signed look-up that tablets already kept with each view, with its time and tracks added: 216 bytes for four tracks.
`mayHave` in internal/origin and `clearance` in internal/ap enforce it. An offline lease would be a pass with a longer life.

## At an access point

Only the last was built. The others were ruled out on paper.

| option | why not |
| --- | --- |
| Dates in the placement, judged by the site's clock | Cabinets boot at 1970 or later than now. A change of dates would need a new placement |
| Place a title only on its first day | No filling ahead |
| Encrypt chunks until a key is released | Changes every hash, or costs a decryption for each send. It does nothing for a title's end |
| The origin pushes the closed tracks | Fails open for a track that the site has not heard of yet, and can relay |
| The origin pushes the open tracks, and the site saves them | About 400 kB for each of 12,000 sites. A site that is cut off or restarted says yes to a title that has since been withdrawn or postponed |
| A pass with every request | 94 µs for each chunk, and 04da27c tablets send none |
| **A pass for each connection, or else ask the origin** | 94 µs for each contact and title, and 0.11 µs for each chunk, on a busy machine. Nothing is saved, so nothing goes stale |

What made it possible: a 04da27c tablet already sends its signed look-up with the manifest when a welcome says `WantsManifest`, and waits for
that before it asks for chunks. So it has a pass too, which it is asked for only when the origin says no or is slow. It doesn't look again afterwards, so an offer is
withheld only on a definite no.

The price: a client that shows no pass, such as curl with a tablet's credential, gets nothing from a site that is cut off. No rule can serve it, since
that site has the same state whether or not the title has been withdrawn meanwhile.

## At the origin

| option for a chunk by its hash | why not |
| --- | --- |
| Keep the hashes secret, and serve any | Whoever has seen the source or a manifest knows them, and purged chunks stay readable |
| An index of all hashes, or of the closed ones | Gigabytes. A night's release alone has 10 million chunks |
| A Bloom filter for each version | Still 50 to 100 MB, kept for one release's sake |
| **The request names its track, and the node finds the hash in that manifest** | 11 to 13 µs for a film of 6,600 chunks (`BenchmarkSearch`) |

04da27c names no track. For it the node tries the manifest that the connection last used, then those that others used, then all: by the same figure,
0.1 s for 8,000 titles. One search runs at a time, so made-up hashes take one core, and slow only old clients. This was not measured under a city's load.

An old access point would pass on anything, so a new one says in a header that it keeps embargoes, and the rest count as tablets. In a town with one of each, a release with an
embargoed title took 32 s, since the old site had to be given up as a straggler.

## Wrong guesses

- "Give a full node's tablets what they had." It has no catalogue, so it can't tell an open title. It now wants the pass, and reads the manifest that this names.
- "Drop a closed track's look." The look also reports cellular spending, and a test of the price failed. Only the offer is emptied.
- "Ask the origin about all of a hello's tracks at once." A ladder then costs eight questions for one answer, and one tablet could take all of a site's errands.
- "A replaced version is as open as its title." A rough cut that was replaced under embargo would have opened with the film. A version now records whether it was open when it was replaced.

## What a check on real processes found

| fault | cause | now |
| --- | --- | --- |
| A pass from a clock that was a year ahead lasted a year | Its life had no beginning | `IsGoodAt` has both ends, for the origin and sites |
| A site whose clock was 3 days behind took a 3-day-old pass | It inferred its clock's error from the pass in hand | The heartbeat's answer has the origin's time, once a minute |
| A site served a purged title to a pass | Nothing told it | The same answer has the time of the last purge, and older passes go to the origin |
| A view begun before the origin's upgrade got 7 of 40 chunks with the origin dead | Its look-up has no date | It is doubted, and a doubted pass that may be good does while the origin is silent: 40 of 40 |
| A node with no majority gave a postponed film to anyone | Only `/v1/open` confirmed the mirror | `mayHave` does, unless the view has begun |
| A replaced version opened again after a withdrawal and a republish | Its mark outlived the closing | The current version records since which one the title has been open. Clearing the marks could exceed a transaction |
| A signed manifest could be read as a blob | They shared a key space | Its key is one that no hash gives |
| An old site relayed a closed film from a new one | We had guessed that it would lack the hashes. It keeps them | A neighbour without the header counts as a tablet |

A site at 1970 also stalled a view for 30 s when the origin hung, since it judged a doubted pass only once. It now does so at each failed question.
Our first `mayHave` confirmed all titles at once, and a lone partner with one title in doubt then refused the others. An existing test caught it.

Asking the origin about every pass would have closed the second and third too, at a round trip for each contact. The terms leave the check for a chunk as it was.
A node's time of the last purge begins as that of its start, so nothing is stored. After a purge or a restart, each view that had begun costs one question a contact.

### Not built: a site's last word

A site could serve clients with no pass for 24 hours after the origin last called a title open. That never opens a title which was never open, but it is a way round
the rest. A film that is published by mistake and postponed a minute later would go to anyone, at every site that was cut off in between, and so would a withdrawn one.
Word of a withdrawal is just what such a site can't get, and pulling its cable is enough. It is the fifth fault above, at 12,000 places.

## Passes and rotations

A rotation's third step voids the passes of the old key, as it must for a stolen one. A view that had begun before it then got 17 of 60 chunks once the origin was dead, against 60 at 04da27c.

| option | why not |
| --- | --- |
| Accept a retired key's passes for a day | A thief would open every embargoed title for a day after the step that should end that |
| The origin signs an old pass again | It covers closed titles too, but launders a thief's passes in the same way |
| Renew when the player next asks | A paused view asks for nothing until the origin may be gone |
| **From the second step on, look up again the title of each view whose pass is the old key's** | Chosen. It gives a tablet nothing that it couldn't get by opening the title, and servers need no change |

It costs a look-up for each version that was begun in the last day, once a rotation. Renewed passes have a file of their own, by manifest, so a view that is only saved need not be decoded.
A version that has been replaced or has closed gets none that way, so [the origin renews its pass](bugs/rotation-ends-views-of-closed-versions.md). `TestAViewsPassOutlastsARotation` has the rest.

## Tests that changed

| test | change | why it is as strict |
| --- | --- | --- |
| internal/ap's visitor, and three tests that asked without a look | It shows a pass, as a tablet does | The verdicts that they expect are the same |
| Six tests of a node with a full disk | The tablet shows a pass | The same callers are served and refused, and one with no pass is now refused too |
| `TestAnOverloadedNodeShedsClientsAndStillHearsNodes` | An operator reads the chunk | It is in no title. The gate is the same |
| `TestAnIsolatedNodeGivesNoStaleAnswer` | The tablet shows a pass for the chunk | It gets the same bytes from the same node. Without a pass it is now refused, which another test asserts |
| The probes of `test/outside` | They have the operator's credential | They ask for withdrawn versions and at sites that are cut off, and every clause is unchanged. Its real tablets show passes |

## What each route gives

| at an origin node | a tablet gets |
| --- | --- |
| a look-up, and the list of titles | the manifest's hash of an open title alone, and otherwise only the state and version number. The list has open titles |
| `/v1/blobs` | a manifest or its outline by the rule, and an open title's card. Placements, flow models and atlases have tracks' IDs and sizes, and no name, hash or byte of a title |
| `/v1/tracks`, `/v1/open` | an answer by the rule |
| `/v1/chunks` | a chunk that some version which it may have names. A purged one is refused even before it is deleted |
| outlook, reports, viewing time, revocations, keys | nothing of a title |

Any refusal is a 404. A node that has not reached a majority for 1 s can't know what is open. It serves a pass, or a connection that it has already given
that version, and otherwise answers 503. One with a full disk has no catalogue, so there a tablet needs its pass.

An access point knows no dates. It clears each connection for a version's tracks, for 10 minutes at a time: by a pass, or else by asking the origin.
One that is cut off therefore serves the views that have begun, and nobody else. It judges a pass by the origin's clock, which comes with the heartbeats.
A pass that is older than the last purge, or has no date as those of 04da27c, is left to the origin, and is taken only while that doesn't answer. A request waits 60 ms for the answer in the first case, and 750 ms in the second.

| at an access point | a connection that is not cleared gets |
| --- | --- |
| chunks, whether placed, spare or relayed | a refusal |
| staging | nothing accepted or passed on |
| hello | no offer, once the origin has said no. Until then, which chunks of a track's ID are held |
| blobs | a cached manifest or card only for its own version's pass, or if the origin has just named it to that connection or would give it now |
| look-ups, guides, the atlas, viewing time | what the origin gives any tablet |

| request | who | answer |
| --- | --- | --- |
| `GET /v1/chunks/HASH`, `/v1/blobs/HASH` | [viewers](../docs/security.md#who-may-do-what) | the checked bytes, with ranges. A blob is a manifest, placement or flow model. `?track=ID` spares the node a search for a chunk's title. `?outline` lets it give a manifest's [outline](../docs/tablet.md#versions) |
| `GET /v1/lookup?name=&nonce=` | viewers | the current version, signed; linearizable. With `&outline`, a live title's answer may be in the header `Roadside-Lookup`, and its outline in the body. As unpadded base64url in the header `Roadside-Pass`, it keeps the routes above open to a view whose title has [closed](../docs/security.md#embargoes). An access point fills closed titles with `Roadside-Keeps-Embargoes: 1` |

## What is left

- A view of a title whose manifest is lost on every node gets no chunks from a node that has restarted since, which can't tell that they are that title's.
- Sites of 04da27c hold up a release that has an embargoed title until they are given up as stragglers: 62 s against 5 s. The planner would have to know which sites keep embargoes.
- An undated pass is bounded by a site's start, not by its upgrade. The rule can go with 04da27c.
- The limits in [security.md](../docs/security.md#embargoes).

## After a purge

The outside check failed once, on a run with a purge, and did so every time once a purge was made to come first. It showed three things.

- Its tablets expected a purged version to stay on offer until a placement dropped it. That is no longer so. The judge excuses just those versions for tablets, and a further probe, as the operator, is excused nothing.
- A purge leaves every older pass to the origin, and a connection kept only the last such pass. A second view then lost the first its chunks: 26 offered chunks were refused in one run. There is now one for each track.
- While the origin hung, each of those requests waited 750 ms for it, and the verdicts' p99 was 430 to 760 ms. A pass that is good but for a purge now waits 60 ms, and the p99 was 62 and 65 in two runs.
  The price is that a view which had begun can get a purged version from a distant site until the origin's answer has come, on each new connection. A pass that may be out of date still waits 750 ms.

## Two older reproductions that the embargo breaks

Two scripts that guard mended relay bugs ask for chunks with a tablet's credential and no pass: one while the origin is down, and one for a title that has been withdrawn.
Both are now refused, and must be: a site that is cut off can't tell such a title from one under embargo. Their set-ups now take a look-up while the title is open and show it, as a tablet does. Their checks are unchanged, and pass.
