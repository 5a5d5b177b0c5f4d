# A serving node refused what it held, and fetched a new chunk once for each caller

**Found by** an independent test of overload.

**How it showed.** With the voters' links full, an idle serving node refused over nine in ten requests for chunks in its cache. At a premiere with 24 callers, the voters sent it the film 16 times, and it refused a quarter of the requests. Devices took each refusal to the full voters.

**Cause.** Hits and misses shared four turns a core, and a miss kept its turn until it had come whole. Nothing joined misses for one hash, and after 2.5 s each was asked of a second voter too. A device also left a node that said nothing for 2 s, so even a miss that was not refused moved its caller to the voters.

**Fix.** Only a hit takes a read's turn (`readBorrowed`). `upstream.Misses` has one fetch for each object, four a core at once, spread over the voters as uploads are. A fetch that has begun outlives its callers. One that voters shed is tried again, and no longer goes round their gate by the route for healing. Devices ask for interim answers, and get them while bytes come from the voters, so they stay. When the voters are silent there are none, and the device moves on as before.

**Tests.** `TestAServingNodesHitsDoNotWaitForItsMisses`, `TestAServingNodeFetchesAChunkOnceAndKeepsItsCallers`, `TestAServingNodeKeepsItsCallersFromVotersThatShed`, and for the limit `TestAServingNodeLetsItsCallersGoWhenTheVotersAreSilent`.

**Cost.** One header in each request for a chunk. If only the serving node's own link to the voters is thin, a miss waits there, up to 10 s and the transfer, where a voter would have been quicker. A miss that gets no turn in 10 s is still refused, and its device then goes to another node.
