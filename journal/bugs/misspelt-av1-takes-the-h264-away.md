# A misspelt AV1 level took the H.264 away

Found by an independent test of the passenger's page.

A package had H.264 and a thriftier AV1, listed as `av01.0.1M.08` for `01M`. Browsers pass such a variant over. The tablet read only its profile and depth, and showed a browser that decodes AV1 nothing else. The page said that the film can't be played.

A codec that the title doesn't spell as browsers take it is now chosen only if the player names no other that the title has. At first such a name counted as no codec at all. An independent test showed that ffmpeg 5 misspells HEVC itself, so that a player which asked for HEVC alone got H.264.
 A browser can also turn down a name that is well spelt, so the page now goes back to H.264 when no variant is left, as it did when a decoder failed.

`TestAFilmPlaysInH264IfTheBrowserTurnsItsThriftierCodecDown` has both, in Chromium, and both failed before.
