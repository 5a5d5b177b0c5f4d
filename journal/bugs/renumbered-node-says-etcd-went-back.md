# A node with a new number said that etcd had gone back

Found by an independent test of the fixes to backups, buckets and outside etcds, by a model.

## How it showed

`renumbered-node-says-etcd-went-back`: node 3's folder went on as the only node. It never served, and advised a salvage. No release has this.

## Cause

The folder's count of beats was that of its old name, and was held against the key of its new one.

## Fix

The file `witness` says under which name it counted. Under another the count begins again, while the era and the revision still hold.

## Test

`TestAFolderThatGetsAnotherNumberDoesNotSayThatEtcdWentBack` in internal/origin.

## Cost

Four more bytes in a file that no release has written.
