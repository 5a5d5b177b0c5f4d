# An access point's disk that fails without dying

## The problem
The store treated every failed read as damage, and deleted the copy. Damage also starts a quick scrub, which met the
same error at the next copy. So ten seconds of EIO, injected with strace, cost nearly all of 2,000 good copies, and at
the real size each is 1.2 s of backhaul. A start on a read-only mount failed, though every copy was there.

Reading the code for more of the kind found a third fault. At a start, only a sample of 32 MB said whether the chunk file
and the index belonged together. That is all of a test's store and ten chunks of a real one, so the tests passed, and a real
access point with one file rolled back would have offered chunks that it did not have.

## Read errors
None of these options was measured: they were weighed by what they lose.

| option | why not |
| --- | --- |
| Retry the read a few times | An outage is seconds long, and a verdict may not wait |
| Delete after a fixed time | Any longer outage still empties the disk, and for nothing: a new copy can't be read either |
| Tell the holder at once, and let the refill race the retry | It spends backhaul in every outage, and in a long one fetches the same chunks for ever |
| Read the index as a witness that the disk works | The page cache answers for it |

Chosen: a copy that fails is kept but not offered, and is tried each second beside up to eight random copies. If one of
those reads, the fault is the copy's, and a minute of that condemns it. If none does, the disk has gone: nothing is offered or
deleted, and the minute starts again when it is back. The origin hears of it only after a minute, so a controller's reset starts no repair.

The price: a disk on which nearly every copy has a bad sector looks gone, and waits for someone to read `/readyz`.

## Files of different ages
| option | why not |
| --- | --- |
| Verify everything at each start | 200 GB takes half an hour at 100 MB/s, after every power cut |
| Sample the newest copies | It finds an old chunk file, but not an old index |
| A counter in a third file | It can be of any age too. The witness has to be in the chunk file |
| Name the stamp's block in the index | A new kind of record, which the last release would take for damage |

Chosen: the chunk file's first block holds two commit numbers. One is synced with the chunks, before the index names them.
The other is written after the commit, before freed space is used again. One number would not do: it would have to
allow for a power cut between the two syncs, and so for a rollback of one commit. The price is a second sync for a commit
that only deletes or switches. An older store has a chunk in that block, and its first start moves the block elsewhere.

A whole folder that is rolled back agrees with itself. It is an honest access point under an old number, and needs nothing.

## What the new tests found
- Once a start no longer failed with its first commit, failing each disk call in turn showed an old fault. If the index could not be
  grown, a frame was written all the same, and the next growth wrote zeros over it.
- A bit flipped in every byte of the credential: the authority's certificate loaded with another serial, and nothing
  checked the verifying key at all, without which every placement looks forged. The files now carry a checksum.

## Read-only
A switch in memory alone would keep such an access point useful under new placements. It was left out: a restart would take it back to a
number that it had left, and the origin would count on a disk that can hold no repair.

## The rules as they stand

| fault | what the access point does |
| --- | --- |
| a copy can't be read | Refuses it, withdraws the offer and tries again each second. After a minute, or a second read that hangs and fails, it fills it again |
| no copy can be read, nor a block that it writes to find out | Offers nothing, and deletes nothing however long it lasts. After a minute it reports all as missing. It offers them again within a second of the disk's return |
| a read hangs | Refuses the request by its deadline, or withdraws it in mid-send. Once one has hung for 15 s, it withdraws all sends, and does as if no copy could be read |
| a read of a manifest hangs | After 2 s, fetches those of up to 4 MB again, and keeps them in memory until the read ends |
| a write lags or hangs | After 1 s, keeps manifests in memory. Once a pull's writes have taken 1 s, it starts again in memory. Until a minute after they end, all relays pass through memory, any over 6 MiB is refused, and nothing is staged. After 15 s of one write, does as on a read-only disk until the write ends |
| the index can't be read at a start | Waits for a minute. If only some of its blocks fail, it then treats them as damaged, and otherwise exits |
| read-only disk, at a start or later | Serves its copies under the placement that it has, with manifests kept in memory. It can't relay, fill or switch, so a tablet with a newer placement gets no copies, and `status` names it. It needs no restart once the disk takes writes |
| damaged index, or one of the store's files rolled back | Verifies every copy before it starts serving, which takes as long as reading the disk, and starts a new incarnation if any is lost. If the index was at fault, it offers nothing until it has learned the placement |
| files rolled back while it runs | Notices within 2 s, scrubs quickly, and fills what was lost |
