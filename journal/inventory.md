# Deleting nothing before an inventory

A site may hold the last copy of a chunk that the origin has lost, as after a restore from a damaged backup. [The first rule](bugs/restore-drops-the-last-copies-of-a-lost-chunk.md) listed such chunks by track and index in each order,
and [the second](bugs/restore-drops-a-lost-chunks-twins.md) added up to 4,096 hashes, for copies under a later version. Both named what to spare, so whatever they failed to name was deleted:

- bytes that a later version has at another index;
- all beyond 4,096 chunks, which is 12 GB;
- hashes that a full disk could not save, once the site restarted;
- a track that no node can read.

## The rule

A site deletes only what the origin has cleared. Either the origin of the latest era has said that it has lost nothing, or the chunk's hash has been compared with its whole list. `inventory.deletable` in internal/offer/holder is the one place, and `Holder.collect` its only caller.

- **One kind of entry.** The list is sorted marks of 8 bytes: the start of a lost chunk's hash, or the ID of a track that could not be checked. A collision only keeps a chunk for longer.
- **Pages in orders.** Every order names the list, and brings the next 16,384 marks if the site's report shows that it needs them. A site holds one page, so its memory follows its disk and not the list. It goes on where it was after a broken stream.
- **Nothing is saved.** A site starts with the losses unknown. So a restart, a full disk and a site that was away need no code of their own.
- **The site notices the era,** from an order or from the record that a tablet brings. Before, a tablet's record could switch a site and have it delete with no word from the restored origin.
- **No links.** A report names a kept chunk by its mark and the site's own ID. The origin asks for that ID, and verifies the hash.

A site that begins again at each change would never get through a long list while the origin mends. So a list of several pages that has only shrunk stays in use for 20 s a page. One that has grown replaces it at once.

## Options

| option | why not |
| --- | --- |
| Lift the bound on hashes in one order | 50 bytes a chunk, in one frame and in the saved state: 75 MB for 1.5 million |
| The site sends its hashes, and the origin answers | Bounded by the disk, and simple. But one lost chunk would have each of 12,000 sites send about 1 MB, and again when it is mended |
| The site downloads the list in one request | A link that breaks now and then never ends a long one, and the logic leaves the cores that the simulators drive |
| Pages by ranges of hashes, whichever list is current | A track may leave the list while its chunks' hashes enter a range that has been passed |
| Save one bit, "nothing is lost" | We first planned this. But a site that was away boots with that bit, and may delete before its first order: what a power cut left uncollected, or copies filled ahead that give way |
| A Bloom filter | A fifth of the bytes, but the site could not name what it has found to an origin that looks marks up |

## Trials

Five sites, on real processes. A title is backed up in a hold, published again with every chunk seven places earlier, and released. Every chunk of it is then damaged in the backup, and the origin is restored.
Two sites are down for the first 85 s, and one of the others is killed every 7 s. With three origin nodes, the restored one is killed once.

| programs | lost chunks | fetched back |
| --- | --- | --- |
| aa21c153, one node | 600 | none: all five sites deleted them |
| This rule, three nodes | 6,000 | all, after 149 s |
| The same, with a list of two pages, and one site's file system full | 20,000 | all, after 485 s |
| One node. No later version, but the manifest is damaged too, and is mended after 100 s | 500 | all, within 40 s of that |
| New nodes, and sites of aa21c153 that are upgraded in mid-restore; the chunks not moved | 600 | all, after 87 s |
| Three nodes and the sites begin the restore on aa21c153. The nodes are upgraded one at a time, and then the sites | 3,000 | all, after 138 s |

In all but the first, the sites then deleted what they had kept. The machine was busy, so the times say little. This has not been run on a large city.
A report names 128 copies, so five sites gave about 22 chunks a second while the list had two pages, and 60 after that. An uplink gives far fewer of 3 MB.

## Cost

- A site that starts gets one more order, and deletes nothing until then. If all origin nodes have restarted too, that is when one has checked its titles.
- While anything is lost, a site keeps a second list of its chunks' IDs, about 1 MB, and is sent the list again when it is to delete a chunk that it has filled since.
- Reckoned, 1.5 million lost chunks are 92 pages, so 6 minutes without deleting in each half hour of mending.
- An origin node asks the others for their lists each second while it lacks anything. They now answer in full only when that has changed.

## What stays for the upgrade

Sites of aa21c153 are still told the losses by ID, with `duty.Print`s, and report `Kept`. That can go with the next release. Until it is upgraded, such a site has the old limits.
A new site saves "losses unknown" in the old field, so that aa21c153 deletes nothing at its start if it is put back. An origin of aa21c153 tells a new site nothing, which is one reason why origin nodes are upgraded first. In a trial with the order reversed, the new sites kept all their copies, and mending stood still.

## A title that no node can read

If no node can read a title's tracks, nobody knows its hashes, and the sites may hold its bytes only under a later version that the restore has lost. They deleted those.
The list of what is withheld now gives a later version's tracks, for as long as an earlier one is kept. So the restored origin is handed them, and lists them as unchecked too. Until it has opened, it clears nothing while any track is unchecked.

| option | why not |
| --- | --- |
| Delete nothing while any manifest is lost | One title would stop every release |
| Keep every track that the origin doesn't know | Each night's purged titles would stay too |
| A mark for the title's name | A site knows a track's title only from a cache, which has mostly dropped it |

## What was left

The bytes were still deleted if the sites had them only under another title that the restore had lost. [Sites now delete nothing meanwhile](bugs/lost-manifest-lets-sites-delete-last-copies.md).
