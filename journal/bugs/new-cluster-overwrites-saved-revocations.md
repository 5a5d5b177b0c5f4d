# A cluster that was founded beside a saved list overwrote it

Suspected by a model that read the code, and shown by the test below.

## How it showed

A surviving node's `revocations` was copied into a new folder, and the node was started before the restore. It founded an empty cluster, and saved its empty list over the file. After the restore, a revoked operator was let in.

## Cause

Only a list of an earlier era was taken into the catalogue, and the file was rewritten from the catalogue in any case.

## Fix

A node's own file is always taken in. If it is not of an earlier era, it speaks only of names that the catalogue lacks, since its times can't be compared.

## Test

`TestAClusterThatIsFoundedBesideASavedListKeepsIt` in internal/origin.

## Cost

Each start looks up the list's entries in memory.
