# A plain proxy made passengers the operator

**Found by** an independent review of seats, with nginx and two browsers.

**How it showed.** Behind nginx with nothing but `proxy_pass`, all phones shared the tablet's own seat, and could use `/metrics`, `/route` and `DELETE /seats`. The page looked right, and nothing was logged.

**Cause.** A request from loopback was the operator's unless a header named another client. nginx, HAProxy and stunnel send none by default, and pass on one that the caller has written.

**Fix.** `server/proxy.go`: no request that shows any sign of a proxy is the operator's. The signs are any proxy's header, HTTP/1.0, a `Host` beyond loopback on a connection from it, and a browser's word that it has called another host.
Through a proxy that doesn't mark its requests, a browser gets a 403 with the remedy. To give it a seat would have left a set-up that works, and in which a caller who writes `Host: 127.0.0.1` is the operator.

**Test.** `TestNoProxysCallerIsTheOperator` in tablet.

**Cost.** An `--operator` can no longer come through a proxy, and a browser on the tablet itself must open it as `127.0.0.1` or `localhost`.

## A typed address

An independent test typed `/bookmarks` and `/metrics` behind nginx in HTTP/1.1, and read both. A typed address names no page, so it had no sign.
It now gets a page that follows a link to itself, and that second request names the host that the browser has called (`server/typed.go`). A redirect would not do, since it adds no `Referer`.
`TestABrowserThatTypesAnAddressGetsItOnlyWithNoProxy` shows it. It costs the operator's browser one more request, and a click if it sends no `Sec-Fetch-Site`. The passengers' page is left out, since it has nothing of a seat and kiosks open it.

## What is left

A program that is no browser, behind a proxy at loopback that speaks HTTP/1.1, names no client and sends `Host: 127.0.0.1`, is still the operator. So is a caller of a TCP forwarder who writes that `Host`. The page doesn't work through either.

Its bytes are those of a local program, so only the kernel could tell more. We tried that on a mock tablet, which ran as root and so saw every process. Its rule was that a caller is a proxy if its process has accepted a connection from beyond loopback.

| caller, with 10 requests each | taken for a proxy |
| --- | --- |
| nginx | 10 |
| A portal on the box that sets the route, with no visitor | 0 |
| The same portal, while one phone is connected to it | 10 |

So the rule would refuse a program that follows the manual whenever it has a client, as Prometheus has with a dashboard open. No finer rule helps: a portal whose button ends the ride does just what a proxy does. The shipped tablet also sees less than the mock, only users and cgroups.

A secret or a Unix socket for the operator closes it, and nothing less does. But every kiosk browser, player, `curl` and Prometheus of release 6 would have to change.

`TestKnownIssueAProxyThatLeavesNoSignMakesAnAppTheOperator` shows it.
