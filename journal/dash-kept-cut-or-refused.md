# Whether DASH is kept, cut or refused

DASH has two ways in. CMAF gets playlists, and meets every check of an HLS package. The rest goes to ffmpeg.
Any error on the first way led to the second, so the stricter the first grew, the more it sent to a reader that checks less. An independent test showed [damage](bugs/damaged-dash-is-cut-and-acknowledged.md) and [two clocks](bugs/dash-offsets-put-sound-out-of-step.md) getting in so.

| option | why not, or why |
| --- | --- |
| Mark the errors that are damage | There are dozens, and each new one would be lenient until somebody marked it |
| Never cut DASH | WebM, and the pictures in separate sets that ffmpeg's packager writes by default, are documented to work |
| Apply offsets and clips when cutting | It would encode again what the operator expects to be kept, and can't help DASH with DRM |
| **Mark the errors that are only of the form** | There are few: `dash.OtherForm`, a codec that no browser has, and an early end under `--capture`. A new check is a refusal by default |

`Manifest.Check` comes before both ways, so what it doesn't understand reaches neither.

The manifest's numbers are not evidence of what the files hold. Kept streams are measured by their first and last segments, and the package's checks then show that those between run on.
We did not read all segments for their true lengths, since a rerun of a list converts each manifest just to see whether its files have changed.

Only a picture is held to the manifest's end. Sound that outlasts it is ordinary, and the package's check bounds that.

`TestWholeDASHThatHLSCannotCarryIsCut` holds the other side: WebM, numbered or not, and MPEG-4 part 2 are still cut. It passed before the change too.
