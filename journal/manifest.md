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

## What a package becomes

For `index.m3u8`, and for ExoPlayer, the tablet respells slips that have one meaning and that ExoPlayer would refuse: spaces before a value, quotes that are missing or wrong,
a rendition with no `NAME`, a comment before a variant's URI, or a media playlist's tags in the top one.

| in the package | becomes |
| --- | --- |
| A media playlist: video, audio or subtitles; MPEG-TS, fMP4 or [another container](../docs/publishing.md#other-containers) | A track. Each segment is a chunk, with its own size and playing time |
| Byte ranges, with or without offsets | A chunk for each range |
| An I-frame or thumbnail playlist | Nothing more if it points into other tracks. With files of its own, a track with a share of 0 |
| Init segments, keys, session data, and bytes between ranges | Part of the manifest, up to 64 KiB each and 512 KiB in all. The rest becomes a track with a share of 0 |
| An interstitial (`X-ASSET-URI`, `X-ASSET-LIST`) | Tracks of its own, checked like the title's |
| Encrypted segments | Chunks, still encrypted |
| A key or an interstitial on another server | Left to the player |

An `.mpd` whose streams are CMAF, clear or under `cenc` or `cbcs`, gets HLS playlists (`dash.m3u8`, `picture1.m3u8`, `sound1.m3u8`, `subtitles1.m3u8` and so on), and is then checked and published as a package. Nothing is encoded, and no key is needed.
Templates, timelines, lists and indexed files are read. Widevine's, PlayReady's and ClearKey's headers become key tags. Thumbnails and trick modes are left out.

A version of a title is one manifest (`internal/media/title`), which never changes but to [gain findings](../docs/publishing.md#titles-from-an-earlier-release) that it lacked. It has the tracks,
each chunk's SHA-256, size and playing time, the ladders, and how to join chunks and inline bytes into the package's files. The origin signs its digest in the answer to each
[look-up](../docs/tablet.md#versions).

A track's ID is the first 64 bits of the hash of its title, version, playlist and chunks. Access points fetch only that
list, at 40 bytes a chunk.
