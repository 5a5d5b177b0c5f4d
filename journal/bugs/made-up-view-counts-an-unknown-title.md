# A title that was never published got viewing time

Found by an independent test of the clients, by a model. It was first put aside as made-up viewing, which can't be prevented. But this kind can.

## How it showed

`PUT /views/ID`, with an ID that the tablet never gave and any name, put 30 s of that name into `roadside viewing`.

## Options

| where | why, or why not |
| --- | --- |
| The tablet refuses IDs that it never gave | A page whose tablet has lost its spool must still be able to report. A credential can also claim without any tablet |
| The origin refuses the claim | The tablet sends a statement until it is saved, so one bad name would stop all of its viewing for good |
| The export hides such names | The time would appear once a title of that name is published. Totals of a title that a salvage lost would vanish |
| **The origin takes the statement, and drops that entry** | Chosen. A purged title keeps its row in the catalogue, so it still counts. Only a name that the mirror lacks costs a read of etcd |

A catalogue that has gone back to a backup can't know what it has had. To drop time there would lose real viewing of the titles that it lost. So after a restore or a salvage such time is kept apart,
and the export shows it once the title is published.

## Test

`TestOnlyTitlesThatTheCatalogueHasHadAreCounted` and `TestViewingOfATitleThatASalvageLostCountsOnceItIsBack` in internal/fleet.

## What is left

Totals that earlier releases stored are shown whole, with any such names. Made-up viewing of a published title is a [limit of security](../../docs/security.md#what-is-not-covered): an honest claim has the same bytes.
