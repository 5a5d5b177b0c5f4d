# The operator's page and the report

**Signing in.** The operator's API wants a client certificate, and origin nodes have certificates from the cluster's own authority.

| option | why not |
| --- | --- |
| import the credential and the authority into the browser | the authority could then vouch for any web site, and its key is on every origin node. Any page could also make the browser call the API with the credential |
| a bearer token or cookie that the origin accepts | a second kind of credential to issue, expire and revoke, and the browser still has to trust the authority |
| **a gateway on the operator's loopback** | chosen: it holds the credential, and forwards only five read paths. It serves the page's files itself, since a reload with the origin down showed raw JSON |

The gateway's secret is in the path, because browsers send a cookie for `127.0.0.1` to every port there. The two other options were reasoned about, not built.

**Drawing 12,000 access points and 96,000 road segments.** With no outside requests there are no tiles, and so little for a map library to do.
Both pages share one canvas map. Milliseconds for a frame during a zoom, alternately, in headless Chromium without a GPU on a busy machine (`BenchmarkZoom`):

| design | runs |
| --- | --- |
| draw everything on each frame | 52.7, 58.9, 59.4 |
| move the finished picture with a CSS transform, and draw when the gesture rests | 17.5, 17.6, 17.4 (the display's own 16.7) |

The price is blank edges while zooming out, until 150 ms after the gesture.

**What more access points would buy.** A scenario has contacts, but not where vehicles are between them, so a new site's contacts can't be
worked out. The report gives the weakest access points a twin that takes half of each contact, and pays a second join. That understates what
new sites do for gaps in coverage, and the report says so.
