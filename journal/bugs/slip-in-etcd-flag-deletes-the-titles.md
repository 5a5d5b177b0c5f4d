# A start with --etcd added or left out lost every title

Found by the model that fixed the origin on an outside etcd, while it tried other forms of those faults.

## How it showed

One node or three were restarted on their own folders with the other kind of etcd. They founded an empty cluster. The film gave 404, and `purge --uploads` deleted all its packs. An emptied etcd did the same if the files `witness` were lost.

## Cause

Each kind of etcd looked only at its own files to tell whether a folder was new.

## Fix

A folder that has objects, or has served, vouches for no empty outside etcd. One that has served only beside an outside etcd embeds none. A restored folder may do either.

## Test

`TestASlipInTheKindOfEtcdFoundsNoClusterBesideTheTitles`.

## Cost

None.
