# A site that restarted in an outage relayed nothing

Found by a reading of the docs, and then an independent test on real processes, by a model.

## How it showed
`restarted-site-relays-nothing`: the player got 0 of 20 chunks in 60 s. The docs listed it as a limit.

## Cause
The map of holders and the neighbours' addresses were only in memory.

## Fix
Both are saved, as `holders` and `directory`, and used from the start. They are fetched again once the origin answers.

Two other limits kept a site from neighbours that held a chunk. A map now names the copies that repairs gave singly, for chunks with under six other holders. And without the origin, a site on fibre asks a neighbour for no more than 2.5 Mbps, where it wanted an eighth of its own rate.

## Test
`TestASiteThatRestartsInAnOutageStillFindsItsNeighbours` in `internal/ap`. `TestAMapNamesTheCopiesThatARepairGaveSingly` and `TestWithoutTheOriginASiteOnFibreTakesAUsualNeighboursRate` in `internal/relay`.

## Cost
Two new files, written when they change. A map grows by 16 bytes for each such single, and 512 kB at most. Older access points ignore that part. The simulator does not use it.
