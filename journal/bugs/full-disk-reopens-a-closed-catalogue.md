# A full disk opened a closed catalogue again

Found by an independent test of the fixes to revocations, by a model.

## How it showed

`full-disk-reopens-a-closed-catalogue`: the catalogue was closed while an access point's disk was full. Restarted with the origin away, it let strangers in.

## Cause

Closing wrote a file, which a full disk refuses, so the old one went on saying open. The word was also in force before it was saved.

## Fix

Closing removes the file, and a word is saved before it is in force, as a revocation is.

## Test

`TestADiskThatTakesNoFileStillClosesTheCatalogue` in internal/agent.

## Cost

None. Earlier releases read no file as closed too.
