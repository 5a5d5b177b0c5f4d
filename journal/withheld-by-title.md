# Listing titles, word by word

[An independent check](withheld-check.md) left five ways to play a barred film, or to stop the origin. Three had one cause: [the list](withheld-list.md) spoke of versions, with one stamp, while operators speak of titles, a term at a time.
The merge guessed the rest from eras, and a closed origin refused some publishes to cover for it.

## The design

`withheld.Title` says what each change and each merge makes of a title. The catalogue and the model test both run it, where the model had a stand-in.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How is a title named? | By an HMAC of its name. The key is the cluster's lineage, which every backup of aa21c153 has already, and no tablet is told. Access points know it, and may read embargoed titles anyway | We had written that no such secret exists. A key from `origin.pem` changes at each rotation. A random ID for each title differs between branches that each published it |
| A cluster with no lineage? | It draws a secret. For a backup from before that, a shared version tells which title an ID means | The word "unnamed" as a key would confirm guesses |
| How many stamps? | An entry each for the withdrawal, the start and the end. A version's entry only ties it to its title | One entry with three stamps: a device holds signed parts, so it can't keep half of one |
| A version that was replaced while closed? | A recall: all so far but one version. It needs no version in common | A flag on each version misses the other branch |
| Old purges? | A horizon, which names what is left. That is bounded by the catalogue | Listing all for ever is 14 MB a year. A Bloom filter would end sound views |
| A lost title's purge? | If the list has had the title, its versions are purged by their tracks, and its embargo is known. Otherwise `--unrecorded` | Taking any name would report success for a mistyped one, and confirm a guess at a premiere. Listing every first publish costs the fleet a message for each |

A horizon goes by the grant's time and by its version of the list. By the version alone, a restored origin's first horizon would end the views of all that the restore had lost. By the time alone, a clock that is set back would end new titles.
It deletes a restored version only if both are of one era. Otherwise its origin may only have lost that version, so it withdraws it.

## What the model found

It now has four titles, horizons, and a record of what operators said, by which it judges the origin with no regard to stamps. These were faults of our first draft. 7,000 histories pass.

- **A routine purge before the hand-back dropped a lost recall**, since both were one entry. That is the fault of the one stamp again. A recall that spares a version which the origin was only restored with is now a kind of its own.
- **A horizon revived a purged version.** We had counted the lost versions that devices handed back among those that are left. A late device brought one whose purge had been dropped.
- **A withdrawal that a later publish stood over was lost for the next restore**, if the title had a later recall. The merge now makes a new one.
- **A version's entry came without its title's recall**, from a stolen site, and the device owed it for ever. Its stamp now counts as one.

The old formats can't run under the new model, so each old behaviour was planted. Tests on real nodes, in `withheld_restores_test.go`, have the steps of the known issues that they replace.

| planted | histories that fail, of 200 |
| --- | --- |
| a title's words reach only a backup that shares a version | 104 |
| a lost title's purge says nothing | 2 |
| a withdrawal stamps the dates too | 51 |
| one date stamps both | 19 |
| a device ignores the horizon | 54 |
| a restored origin ignores it | 2 |
| a horizon ignores the grant's time | 50 |
| one kind of recall | 7 |

One of those failed in 5 runs of 48, and in just those its two restores fell in one second and got the same era. The test lacked the note of the last era that the command keeps beside the keys, and now has it.

## Figures

`BenchmarkACitysList`, three runs of each in turn, on a very busy machine. Before, the list had 8,000 titles with dates and 30,000 purges. Now it has 10,000 purged titles, each with both dates, and a horizon.

| | before | now |
| --- | --- | --- |
| whether a pass is void | 101 to 107 ns | 47 to 69 ns |
| whether a view may begin | 151 to 180 ns | 118 to 162 ns |
| on the wire | 1.1 MB | 1.9 MB |
| in memory | 8 to 9 MB | 13 to 15 MB |
| to check and take it whole | 56 to 60 ms | 73 to 89 ms |

A new view takes seven look-ups where it took three. They are no slower since the map's key is now one word, and not a struct with a string. A horizon is 72 kB, once in 1,000 purges.
**The code is not smaller**, as we had hoped: the merge shrank, but the horizon is new.

## A trial restore

`restore --trial` draws a new lineage, so the trial is another cluster, and the rules for those apply. The change is in the restore, which the model lacks, so only a test on real nodes shows it.

A practice restore without the flag still stops the real origin. It takes the very steps of a real one whose sites are gone: restore, `reopen`, and one device. We tried these on paper:

| option | why not |
| --- | --- |
| The real origin ignores a later era | Devices pass that era on, and then refuse its list, purges included |
| It moves to a later era itself | So would an origin that was rightly replaced, and it would merge the trial's purges, which delete films |
| An era counts only once most sites have followed it | A device would have to go back to an earlier era, and so forget what a real restore has withheld since |
| A restore is a trial unless it says otherwise | A real restore by the steps of aa21c153 would be refused by every site |

So a restore that is no trial says what it replaces, and names the flag.

## A revoked tablet that was off for two rotations

Its entry has left the list by then, but the origin keeps the row, and refuses to renew it. That refusal now carries an **extract**: a signed part with the one entry, which no whole list ends.
It can't be replayed against a tablet that was enrolled again, since that later entry stays listed until the extract's key is retired. Keeping every revocation listed was not chosen: 60,000 take 4.6 MB on each device.

## Limits

- A view of a version that a restore lost ends as if purged, once 10,000 later purges and 26 hours have passed. [That was narrowed later](withheld-heirs.md#the-horizon).
- A purged title's end date leaves the list with its purge. So after a restore from before both, publishing it again needs that date.
- A horizon holds 100,000 versions. With more, no purge leaves the list.
- The revoked tablet plays what it holds until it has asked to be renewed.
- A site that was revoked still knows the lineage, and can test guesses at names.
