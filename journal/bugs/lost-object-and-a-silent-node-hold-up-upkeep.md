# A lost object and a silent node hold up healing and purges

Found by an independent fault test: with one chunk lost everywhere and one node paused, each other heal and purge took 13 to 76 s.

## Cause

A keeper heals and sweeps in turn. Each round asked every node for the lost object again, and waited a minute for one that was silent. For a lost manifest it then did so once more, to read it.

## Fix

What the last round lacked is asked for in batches of its own, by `FetchAgain`. A peer has 2 s to begin its answer. The round then goes on without it, and the call goes on beside the rounds.
While that is open, the peer is not asked. If it is answered after all, the peer is slow and not silent, and is waited for in full for the next minute.

Only the last option was built.

| option | |
| --- | --- |
| A short limit on the whole fetch | It starves healing over a slow link, since what a round lacked includes all that a node which was away still has |
| A short limit on the first byte, and no more | It starves healing from a slow disk, for good |
| Seek only confirmed losses beside the round | Only roots are confirmed, and not chunks. And what is found must be stored between two sweeps |
| Ask the peers' indexes first, briefly | A full link makes that late too, in every round |
| **A short limit, and the call goes on to tell slow from silent** | A silent node costs a round 3 s, once a minute |

## What is left

The round that first finds an object lacking waits in full, once. So does one that meets a peer which answered late within the last minute, and has fallen silent since.

## Test

`TestALostObjectAndASilentNodeHoldUpNoPurge` in internal/keep/origin has eight purges in over two minutes, each freed within 10 s, beside a lost chunk and beside a lost manifest. The first failed before.
`TestFetchingAgainWaitsForSlowPeersButNotForSilentOnes` heals from peers that take 10 and 50 s to answer.
