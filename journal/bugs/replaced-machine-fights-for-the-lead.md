# A replaced machine returned, and fought its successor for the lead

Found by an independent fault test, by a model.

## How it showed

Two processes were origin1 on one outside etcd. The lead changed hands 187 times in a minute, and nothing was placed.

## Cause

Each took a claim in its own name for one that was left from a restart. Nothing kept the second out.

## Fix

A peer gives its report only to the process that it finds at the asker's address, so the old machine has no majority. A lone node has no peers. There a new folder takes the node's key in etcd at once, and one that finds another's beat watches it for 4 s. If it moves, that process stays out until it is restarted. To let it take over after any later silence would hand it the cluster at the new machine's next reboot.

## Test

`TestAReplacedMachineThatReturnsIsKeptOut`, for one node and for three.

## Cost

A node that its peers can't call does not serve. With a bucket, if a lone node has had two folders in one era, the one that starts first is the node. [Folders of an earlier era](replaced-folders-follow-into-a-later-era.md) took a second fix.
