# A site deleted the last copy of a chunk that was lost during a mend

Found by an independent fault test.

A lone origin's disk began to fail. While the node fetched one film's lost chunks from a site, a read found a chunk of another film damaged. The operator withdrew that film 15 s later, and the site deleted the last copy.

The fetching ran in the maintainer's only loop, a minute at a time. No heal ran meanwhile, so the sites were never told of the further loss. Purges waited too.

Fetching now has a goroutine of its own. The loop tells the sites after every heal, and hands the list over whenever the fetcher is idle. What has come is stored by the loop, between sweeps, and only if it is still lost, so a purge isn't undone.

`TestALossIsToldWhileAnotherChunkIsSlowlyFetched` failed before.
