# Publishing a release again mended nothing

Found by an independent test of publishing, by a model.

## How it showed

`publishing-a-folder-again-mends-nothing`: a chunk was damaged on every node, and the nodes restarted. The release was published again with exit status 0, and every node still answered 500 for the chunk.

## Cause

A title whose files were untouched was acknowledged on a count of the nodes' indexes, and no copy was read. The test for this fix also showed that a title with a damaged manifest could not be published in a way that kept its version.

## Fix

Before it acknowledges an untouched title, the publisher has the origin read every chunk and the manifest, as it does for a title that it sends. If any is not whole on a majority, it publishes the title in full.
It leaves that out only for a title that another publisher has committed since this release began, since that one has just done it. A commit now reads the manifest's copies too, and a draft that encodes to a lost manifest's digest restores it under the same version.

## Tried and left

Reading in the claim, at the origin, would also cover older publishers, but a film takes longer to read than a request may last. Remembering recent reads at the origin would miss damage that comes just after one.

## Test

`TestPublishingAReleaseAgainMendsDamageThatNothingHasRead` in internal/cli.

## Cost

A rerun of a finished release takes as long as the origin needs to read it, where it took one request for each title. Every machine that runs it has it read. Each release begins with one list of the catalogue.
