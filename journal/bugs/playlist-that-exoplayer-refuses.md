# Playlists were published that ExoPlayer can't parse

Found by an independent test of players, by a model, with Media3 1.11.2.

## How it showed

A rendition with no `NAME`, `#EXTINF: 4`, and a comment between a variant's tag and its URI were each acknowledged without a word, and never played.

## Cause

The parser took what hls.js and Shaka take, and the tablet copied the lines. Reading Media3's `HlsPlaylistParser` showed some twenty more forms. It matches values by patterns that allow no space and no other quoting, and takes any tag that begins like one of its own for that one.

## Options

| option | outcome |
| --- | --- |
| Refuse them all | Simplest, but packages that play in browsers today could no longer be published again, even to change a date, and published ones would stay unplayable |
| Respell when publishing | The same files would make a new version, and published titles would stay as they are |
| Respell in the tablet, for ExoPlayer's `User-Agent` only | Apps set their own |
| Respell in the tablet, and refuse what has no one meaning | Chosen |

One table in `hls/strict.go` does both. A playlist with no slip keeps its bytes, and so does any under `published.m3u8`, unless ExoPlayer asks by name.
In a title that is already published, a tag that can't be mended is left out if players can do without it, and a variant with no `BANDWIDTH` gets its average, or 1.

## Tests

`strict_test.go` in internal/hls, and `TestPlaylistsAreRespelledUnlessTheyAreAskedForAsPublished` in tablet. They go by the parser's source: Media3 itself was not run on the result.

## Cost

A variant with no `BANDWIDTH` is refused, where it was warned of. No spelling makes ExoPlayer play `AES-256` or `ISO-23001-7`. They first kept their warning, as HEVC does, but a nightly release's warnings go unread, and unlike HEVC they fail on every such tablet.
They are now refused unless `--browsers-only` is given, in any playlist: a variant's `CODECS` could hide the warning, though they say nothing of its key. Decrypting at the tablet would need a key that may be on another server.
