# Replaced machines followed their cluster into a later era

Found by an independent test of [the majority's rules](../outside-etcd-majority.md), by a model.

## How it showed

- A lone node on an outside etcd was restored on a new machine. After a power cut the old one booted first, and gave 404 for an acknowledged chunk. The new one was kept out until it was restarted, which [my first fix](replaced-machine-fights-for-the-lead.md) had caused.
- Three nodes were restored at new addresses. Two old machines returned, vouched for each other, and acknowledged a title that the real cluster could not give.

## Cause

Any folder took a later era for its own. I had guessed that the addresses and the beats would do, but the old machines have addresses of their own, and a stopped node has no beats.

## Fix

A used folder follows only into a salvaged era, and only if no other folder has been its node since that began. etcd shows both: the version of the era's key, and the revision of the node's last beat.

## Test

`TestAFolderThatALaterEraHasReplacedIsKeptOutThoughItStartsFirst`, after a restore and after a salvage.

## Cost

After a restore, a node whose folder was not moved aside, as the docs ask, waits until it is.
