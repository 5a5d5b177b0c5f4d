# One body for each chunk's URL

## The problem
A browser's second try is sent filler while it waits, and is cut after 30 s. ExoPlayer with a browser's `User-Agent` took that filler for the start of the file, and asked for the rest by a range.
It lost the chunk's first 132 kB, key frame and all. Reading the code showed more of the kind:

- A mixed chunk always came whole, and ExoPlayer then skips what it has. After a seek or a restart the rest could be of another rung.
- For an encrypted chunk it sends no range at all, and skips. So a request doesn't show whether it is a resumption.
- Any player that sends `Icy-MetaData` got filler too.

## Options
| option | why not |
| --- | --- |
| Know ExoPlayer better | An app may send any header |
| No filler | Shaka ends the film after about 20 s in place of 40, and it does nothing for rungs |
| Refuse a range once filler may have gone out | It misses the player that skips, and fails a film that could go on |
| Redirect to a URL that names the rung and the filler | A player tries the first URL again |
| Remember in memory only | A restart is just when answers are cut |
| Every answer for a URL is the same bytes, saved before they go out | Chosen. Headers now decide only who is offered filler |

A body is a count of fillers, a rung, and any [spliced counters](mixing.md#continuity-counters). The count can grow until the chunk begins, so each earlier answer is a prefix of each later one.
A new answer sends the old fillers at the usual pace before it adds any, which keeps the count at 8 or less however long a page keeps trying. They are in the view's own file, so damage ends the view and can't lose them alone.

We first meant to keep a chunk's rung only until its answer had been written. But a write to a socket says nothing of what the player has read.

We then let a rewind choose afresh: a request with no range, over two chunks from the latest, for a chunk that was no longer held. That spared a poor link the rung of a good one.
But it was a guess at what the player holds, and one that resumed by skipping after playing elsewhere, or two that shared a view, got a torn chunk. It also left a break in the counters where the rewind met a held chunk.
The exception is gone. A VOD playlist is read once, so a rewind can't be given new URLs, and the rung has to stay.

## Cost
- One more synced write for each new chunk of a track, of a byte for each chunk of the title. A spool that can't be written now also stops held chunks of a view that reports for itself.
- Filler that can't be saved is not sent. mpv then gets HTTP's own framing as its beat, which a Go program that serves `Handler` itself can't send.
- A rewind shows the rung that was shown before, and a better one that the tablet fetches for it goes unused.
- A rewind beyond the tablet's room fetches each chunk in its old rung, and stalls if the link no longer carries that. Opening the title again makes a new view, which chooses afresh.

## What is left
- An answer that a release without bodies had begun is known only to the keeper of the port, and so only for ffmpeg.

## Tests
`TestAPlayerThatResumesAfterFillerGetsTheWholeChunk`, `TestAChunkThatWasBegunStaysInItsRung` and `TestARewindThroughChunksThatWereGivenUpHasTheSameBodies`, in tablet.
