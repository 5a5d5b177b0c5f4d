# A track that had ended was started again, past its last chunk

Found by an independent test of the tablet, by a model.

## How it showed

- `tablet-crashes-at-the-cap`: the tablet reached its cellular cap while a film with subtitles in one file played, and ended with "index out of range".
- `tablet-crashes-with-two-views`: the same, after a clip was played to its end beside a paused film.

## Cause

A track keeps its stream after its last chunk. The cap, a new month, another view and a full disk all restart streams at their next chunk, which for that one does not exist.

## Fix

A stream begins only at a chunk: `restart` stops one that has ended. A new stream that is stopped while the others make room for it no longer pins chunks.

## Test

`TestATrackThatHasEndedIsNotStartedAgain`, and the seeded `TestViewsOutlastEndsSeeksPausesTheCapAFullDiskAndRoamsInAnyOrder`, in tablet.

## Cost

None.
