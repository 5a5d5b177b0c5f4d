# The manifest: files as runs of chunks, and playlists that are never rewritten

## The problem
A tablet must give a player back the HLS package that was published, and keep that player on one version. Two faults that
users of similar systems report come from the usual way of doing this, which is to parse each playlist and write it out again
with new URIs: a rewriter that misses the URIs in `EXT-X-MAP` or `EXT-X-KEY`, and a byte range without an offset read as offset 0.

## Options
**Parse and regenerate playlists with a library.** I put the 28 playlists of Shaka Packager's sample packages through
gohlslib 2.4.3's `Unmarshal` and `Marshal`. All 28 parsed, but 14 tags were gone afterwards: every `EXT-X-I-FRAME-STREAM-INF`
(5), every `EXT-X-I-FRAMES-ONLY` (5), and the ad cues (4). So it would not do even for finding a package's files: it doesn't
show the I-frame playlists. I ran this after writing the option below, to check a suspicion, so it confirmed the choice and did not lead to it.

**Keep every file whole, and rewrite nothing (chosen).** The manifest describes each file as a run of parts, each a chunk or
some inline bytes. Playlists are inline bytes like any other. A view gets a URL prefix of its own by one redirect, and since a
package's URIs are relative, that pins the version. The publisher still has to read playlists, but only for what they refer
to, and it follows the `URI` attribute of any tag, known or not. Byte ranges and I-frame playlists then need no code in the
tablet at all: they are ranges of a file. All 77 files of the 7 sample packages came out of a tablet unchanged on the first run.

The price: a package with absolute segment URLs is refused, where a rewriter could have taken it.

## Size
A view can't start without its manifest. For a title of 1,111 chunks with a file each, the CBOR is 123 kB, and 53 kB deflated,
of which 36 kB are hashes. Decoding takes 2.6 to 2.8 ms. An access point needs none of the files, so a track has its own flat
encoding: 44 kB, and 0.09 ms to decode and check. I did not try to shrink the manifest further: it is under 2% of one chunk.

## Track IDs
An ID must never name other bytes, even after the origin is restored from a backup and gives out a version number again. A
counter would need its own durable state. The ID is instead the first 64 bits of the hash of the track's encoding.

Leaving the version out of that hash would let an unchanged track keep its placed copies through a republish. I put it in, so
that an ID leads to exactly one manifest and a purge has one owner to ask. The copies are kept by other means:
see [republish.md](republish.md).

64 bits rule out accidents, not forgery. Access points therefore take tracks only from the origin, and tablets use full hashes.

## Resuming
Publishing keeps no state: it hashes the files again and asks the origin what is missing. Trusting sizes and modification
times would be quicker, but a re-encoded title that kept its names is one of the reported faults.

That doesn't work for video files. Three encodes of one input with our settings (x264 with a rate cap, on several threads)
gave three different hashes. A resumed release would have encoded every finished title again, and published it as a new
version. So a cut is kept until it is acknowledged, and its manifest for good, under the hash of the video's bytes.

ffmpeg's exit status is not taken as enough to tell a damaged video: any line that it logs at the error level refuses the file.
