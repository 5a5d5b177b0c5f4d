# Licensed films

## The problem
A licensed catalogue has DRM, and no ladder under common encryption was mixed. In Shaka such a ride started after 11.9 s and stalled for 22.6 s, where the clear film took 2.7 s and never stalled.
We had believed that no parameter set can be put into an encrypted key frame. That was wrong: each sample lists its clear and encrypted stretches, and the sets only lengthen a clear one.

## Mixing
| option | outcome |
| --- | --- |
| Steer the player by the pace of its answers | Not built again: [players.md](players.md) has it losing on every road. What can't be mixed is left to the player |
| Decrypt and encrypt again | It needs the keys |
| Restate the fragment, and name its own key and IV in a sample group | Chosen. Tests decrypt the result with mp4ff, and Chromium plays it |

With a key for each rung, the player must ask for all of them. Key headers in the fragments would have it ask at each change of rung, perhaps in a tunnel. So the playlist's and the init section's headers
are made to name every key. That is sound only if they differ in nothing else. FairPlay's and PlayReady's can't be merged, and are left out.
Our first form replaced a header's key IDs, which would have dropped a sound's key that the packager had put there. A ride that never started led us to it: hls.js with ClearKey reads only the first init section's header.

Origins are upgraded before tablets, and an earlier tablet would spoil such chunks. So the finding has a field of its own, and the old one still says that each rung is alone.

The figures are in docs/performance/tablet.md. That road is easy, since the access points hold much of the film. With disks of 10 MB, single runs of hls.js stalled 17.6 s (clear), 0.1 s (one key) and 1.7 s (own keys),
and clear Shaka 11.6 s. That spread hides any effect of DRM, and we have not found its cause.

## Licences
| way | why |
| --- | --- |
| Through the origin, which alone knows the URL | One setting, but no licence while the origin is away |
| A TLS tunnel through the access point | The site could read nothing, but frames carry only requests and answers |
| The access point and the tablet each post to their own flag | Chosen. The ways are tried in turn, so that one licence is seldom asked for twice |

## DASH and cutting
DASH gets playlists in memory, and then passes every check of a package. Clear DASH that failed one went to ffmpeg as before, which was [a mistake](dash-kept-cut-or-refused.md). Two picture sets with no reason to be apart are not taken for one ladder, since one may be a signer.

Videos are cut to fragmented MP4 with the clock in the fragments and no edit list. In hls.js and Shaka a flash and its subtitle came in the same sample of 30 ms. Strict CMAF would give a lone sound its own track,
and so every view a second one to fetch. A title cut to MPEG-TS is known by its source's digest, which also works once its manifest is lost.

## The catalogue
The age is in the manifest, which the look-up signs, and is checked where a view is made. Synopses in the list would make it, by our estimate, over 1 MB for 8,000 titles, and a poster in the manifest would slow every start.
So both are one chunk of a track of their own, which the origin heals, backs up and purges with the film, and the list has only its digest.
A view that fetches the next episode's opening takes no share of the room: otherwise it would restart the stream that plays.

## Tests that changed
| test | change |
| --- | --- |
| `requirePlays`, `TestVideoBecomesALadderThatCanBeMixed`, `TestVideoKeepsItsLanguagesAndSubtitles` | The same bounds, on MP4 chunks. The last compares times of showing, since a fragment's own is that of decoding |
| `TestADASHPackageInRangesIsRefusedAtOnce`, `TestAListOfDASHSegmentsIsReadWholeOrRefused`, `TestDASHWhoseListWouldLoseItsFirstSegmentIsRefusedUnderABaseURL`, `TestDASHGoesOnAfterItsFirstStreamHasEnded` | Their packages are now kept as they are, so they call the cut directly, with the same checks |
| `TestWholeDASHIsPublishedOrItsTrueCauseIsNamed` | It checks both ways. Its DRM case is WebM, since CMAF with DRM is published |

## What is left
Nothing has run with Widevine, ExoPlayer or a hardware decoder. Rungs whose playlists give different keys themselves are neither mixed nor steered. A browser that chooses for itself still gets no byte until a chunk is verified.
The next episode of a 6 Mbps film plays 0.31 to 0.58 s after the tap, in ten runs in Chromium, with a mock access point on loopback. Posters don't outlast a tablet's restart.

## Older reproductions
The script that guards MPEG-TS's continuity counters publishes a video file, and reads its chunks as MPEG-TS. They are now MP4, so it finds breaks in random bytes.
With the film cut by 04da27c's publisher and its check unchanged, it passes through today's tablet, over three rungs.

Three more ask for a cut chunk by its `.ts` name, or probe it without its init section. With the new name and that section before it, they pass with their checks unchanged.
