# Reads waited for ever for a node's index

Found by an independent fault test. With the index on a hung disk, 8 reads had no answer in 30 s, and the next 8 got 503.

Reads of packs were guarded, but the search that comes first was not.

A search now fails after 10 s behind a [guard](../disk-calls.md), and the node asks a peer. The index is kept, since a new survey would add to the work of a disk that may only be busy. It fails once a search or a change has hung for a minute. The cost is a goroutine and two timers for each search.

`TestASearchThatHangsIsGivenUpAndTheIndexKept` in internal/keep/blob/index shows it.
