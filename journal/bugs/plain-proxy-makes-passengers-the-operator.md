# A plain proxy made passengers the operator

**Found by** an independent review of seats, with nginx and two browsers.

**How it showed.** Behind nginx with nothing but `proxy_pass`, all phones shared the tablet's own seat, and could use `/metrics`, `/route` and `DELETE /seats`. The page looked right, and nothing was logged.

**Cause.** A request from loopback was the operator's unless a header named another client. nginx, HAProxy and stunnel send none by default, and pass on one that the caller has written.

**Fix.** `server/proxy.go`: no request that shows any sign of a proxy is the operator's. The signs are any proxy's header, HTTP/1.0, a `Host` beyond loopback on a connection from it, and a browser's word that it has called another host.
Through a proxy that doesn't mark its requests, a browser gets a 403 with the remedy. To give it a seat would have left a set-up that works, and in which a caller who writes `Host: 127.0.0.1` is the operator.

**Test.** `TestNoProxysCallerIsTheOperator` in tablet.

**Cost.** An `--operator` can no longer come through a proxy, and a browser on the tablet itself must open it as `127.0.0.1` or `localhost`.

## What is left

A program that is no browser, behind a proxy at loopback that speaks HTTP/1.1, names no client and sends `Host: 127.0.0.1`, is still the operator. So is a caller of a TCP forwarder who writes that `Host`. The page doesn't work through either. These were thought through, and not built:

| option | why not |
| --- | --- |
| A secret, or a Unix socket, for the operator | It closes it. But every kiosk browser, player, `curl` and Prometheus of release 6 would have to change |
| Ask the kernel whether the caller also serves the cabin | A portal on the box that sets the route does too, and so does a kiosk's user with a remote desktop. They would lose their seat and rights whenever they had a client. The tablet's user can't see other users' processes either, only users and cgroups |

`TestKnownIssueAProxyThatLeavesNoSignMakesAnAppTheOperator` shows it.
