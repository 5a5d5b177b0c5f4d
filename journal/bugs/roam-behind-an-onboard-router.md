# Behind a vehicle's own router, each roam took half a minute

All sites have one IP address and their own MAC addresses. The tablet clears its own entry for the gateway, but here the stale one is the router's, which lives for about 30 s.

| way | |
| --- | --- |
| The tablet makes the router ask again | It can't: broadcasts are not forwarded, and the router believes its entry |
| A warning, or one MAC address for all | The first mends nothing, and the second breaks roaming on Linux's stack |
| A gratuitous ARP when a station joins | The quickest, but needs hostapd's events and `CAP_NET_RAW`, and the site's unit has no capability at all |
| **An ordinary ARP request each second** | Any request updates the hearer's entry for its sender. The kernel makes one for a UDP packet that is sent to a dummy address by a named interface, which needs no privilege |

With two sites and a masquerading router in namespaces, roams took 31 and 31 s before, and 0.2 to 0.9 s in four after. The cost is one broadcast of 42 bytes a second.
The site isn't told which interface is its Wi-Fi, so it takes each with a private address and no route through a router. That leaves out the backhaul.

What is left: a gateway that is IPv6 or public, and a router that ignores requests for other addresses.
