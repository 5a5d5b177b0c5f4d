# A site that could write no chunk said that it was ready

Found by an independent fault test. For 40 s every write to `store/chunks` gave EIO. The log was silent, `/readyz` was 200, and the status named nothing.

The disk was judged by its commits, and those went on working: syncs passed, and the index is another file.

The store now counts the chunks in a row whose writes have failed. From eight on, the log, `/readyz` and the status say so, until a chunk or a trial of blocks is written. Fills go on being tried, since they are what finds the disk sound again.

`TestADiskThatTakesNoChunkIsToldOfUntilItDoes` in internal/offer/ap shows it.

A site also exited if `blobs/` could not be opened, though that is a cache. It now keeps manifests in memory: `TestManifestsAreKeptInMemoryIfTheirFolderCannotBeOpened`.
