# A salvage let go of viewing time that other nodes still had

Found by an independent test of the operator's tools, by a model. No release had it.

## How it showed

Two nodes lost their metadata and kept their packs. The third was salvaged, and its copies of the latest viewing time and forecasts were damaged. All looked well, since its peers' copies were read. But a backup left them out, and two minutes later the cluster swept them, and lost the month.

## Cause

`salvage` struck from the catalogue each blob that the one disk lacked. The leader's search put back only later saves.

## Fix

Only the leader strikes a blob off, once no node has it, as it already did with an outside etcd. `salvage` just names what its disk lacks.

## Test

`TestASalvageKeepsTheBlobsThatOnlyOtherNodesHave` in internal/fleet.

## Cost

After the salvage of a disk that lacks a blob, no node is `HEALED` and backups fail until every node has started and the search has ended.
