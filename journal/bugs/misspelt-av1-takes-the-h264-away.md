# A misspelt AV1 level took the H.264 away

Found by an independent test of the passenger's page.

A package had H.264 and a thriftier AV1, listed as `av01.0.1M.08` for `01M`. Browsers pass such a variant over. The tablet read only its profile and depth, and showed a browser that decodes AV1 nothing else. The page said that the film can't be played.

A name now counts only if all of it is spelt as browsers take it, in each of the four codecs. Otherwise the player is shown every ladder. A browser can also turn down a name that is well spelt, so the page now goes back to H.264 when no variant is left, as it did when a decoder failed.

`TestAFilmPlaysInH264IfTheBrowserTurnsItsThriftierCodecDown` has both, in Chromium, and both failed before.
