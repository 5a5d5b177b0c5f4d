# A serving node hung with its cache's disk

Found by an independent fault test. Neither a cached nor an uncached chunk came in 40 s, and then every chunk got 503.

The cache read and wrote with no limit, while its request held one of the node's turns.

Each call now waits 2 s behind a [guard](../disk-calls.md). The node then answers with the voting nodes' copy, and warns once a minute. It stays ready, since it serves. A write that ends late is deleted, since a purge may have come meanwhile. The cost is a goroutine for each call, and more load on the voting nodes from a disk that is only very slow.

`TestACachedFileThatHangsIsDoneWithout` in internal/keep/origin/upstream shows it.
