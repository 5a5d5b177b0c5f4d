# A restore dropped the last copies of a lost chunk

Found by an independent test of backup and restore on real processes, by a model.

## How it showed

A title was published in a hold, backed up, and then released to four sites. One of its chunks was damaged in the backup. The restored origin listed it as `MISSING` for about 50 s,
while all four sites were up and had it. It then activated the restored placement, and they deleted it.

## Cause

The origin asked only the sites that its active placement gave the chunk, which was the backup's. The restore's [search](bug-restore-activates-what-no-site-holds.md) keeps only chunks of the restored plan.

## Fix

A disk that serves an unknown placement may hold anything, so it is asked for each lost chunk before it is switched.

- While the restored placement is pending, a chunk that its known holders don't give is asked of all such sites, 32 at a time, until one gives a good copy.
- The switch waits for a whole round that began after the placement was otherwise ready. An earlier round may have run before the sites had connected.
- A round counts only if each chunk was stored, or denied by every site. A busy or silent site has denied nothing.
- The wait and the asking end after 5 minutes. A new leader begins them anew.

An origin that has checked its titles and lost nothing does not wait. The request is the one that there was, so sites of the last release answer it.

## Options

| option | why not |
| --- | --- |
| Only ask, and don't wait | The switch can come before the first round, or between two |
| Wait with no bound | Repair and commands wait for the switch, and a site that the origin can't reach would stop them for good |
| Add lost chunks to the search | A placement can't name a track that its table lacks, as it does for a title that was held back |

## Cost

With four sites on real processes, the switch came about 43 s after they had connected when a lost chunk was at no site. It can come up to 5 minutes later than before, for each leader: when the origin has lost a chunk and a round
does not end, or the leader has yet to check or copy its titles. The later placement serves meanwhile, with no repair. No format or message has changed. This has not been run on a large city.

## What is left

- A chunk that no site has costs a request to every site, and a round has one minute. With many lost chunks, a large city or a site that gives no answer, the 5 minutes can end first.
- A site that is down until the switch deletes its copies when it returns.

Sites would have to keep what they have of the lost chunks beside their shares, which needs a new order. That has not been tried.

## Tests

`TestARestoreMendsLostChunksFromALaterPlacement` in internal/rollout/fleet failed before. `TestTheSwitchAfterARestoreWaitsForOneRoundOfMending` in internal/rollout has the wait and its bound.
