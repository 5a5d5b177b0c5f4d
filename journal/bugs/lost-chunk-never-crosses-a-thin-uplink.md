# A lost chunk never crossed a thin uplink

Found by an independent fault test.

Two sites with 1.2 Mbps up held a lost chunk of 5 MB. It stayed `MISSING` for good, while they sent its first 30 s again and again. The origin gave a whole chunk 30 s, and a round a minute, however well the bytes were moving.

A site is now given up only if 64 KiB take it over 30 s, and a round's end cuts no chunk.

`TestALostChunkComesOverAThinUplinkButNotInATrickle` failed before, and so did the end of `TestALossIsToldWhileAnotherChunkIsSlowlyFetched`.
