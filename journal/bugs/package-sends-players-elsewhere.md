# A package could send players to another server

**Seen:** `#EXT-X-CONTENT-STEERING` with an outside `SERVER-URI` came out of a tablet as it went in. The passenger's page forbids such calls by its content policy, but any other player makes them.
That server learns who watches what, over cellular that nothing counts, and can send the player to bytes that no hash covers.

**Cause:** the publisher refused segments and playlists on other servers, and took every other address for "the player's business".
The same went for session data, interstitials, parts, hints and clients' own attributes. A steering manifest or asset list inside the package can name another server too.

| option | outcome |
| --- | --- |
| Refuse such packages | Does nothing for titles that are published, and refuses what packagers ordinarily write |
| Rewrite at publishing | The same for published titles, and the origin would no longer hold what it was given |
| A list of known tags | Misses the next one |
| Leave out at the tablet, by the form of the value | Chosen. `publish` runs the same code, to warn |

`hls.Confinement` looks at every attribute, also a repeated one, since players differ on which counts. Variables are filled in first. Where it can't tell, as with a list that is too large for the manifest, the tag goes.
A playlist with nothing of the kind keeps its bytes. `TestNoPlaylistSendsAPlayerToAnotherServerButForAKey` failed before.

**What is left:** an asset list with one outside entry loses its own entries too. Segments are not searched, so an address inside one, as in an `emsg` box, reaches a player that acts on those.
