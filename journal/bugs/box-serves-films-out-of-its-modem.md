# A box served films out of its modem

**Found by** an independent review of seats, on real processes in network namespaces.

**How it showed.** With the manual's `--https :443`, somebody at the modem's address got a seat and a film of 12 MB, under a cellular cap of 3 MB that saw none of it. The roof radio was as open.

**Cause.** The ports were open on every interface, and any address was a passenger's.

**Fix.** Package `play/cabin` hangs up before the handshake on a client that has called an uplink's address, or whose answers would leave by an uplink. Both are needed: Linux takes a packet for the cabin's address from the radio, and a modem may have routes of its own.

| other way | why not |
| --- | --- |
| Bind to the cabin's interface | It must then be named, and the safe set-up would need an option |
| Serve only private addresses | Carriers and the sites' Wi-Fi use those too |
| Serve only those on a link | So are other vehicles, and with some carriers other subscribers |
| A firewall in the set-up script | It doesn't reach the boxes that are already out |

**Tests.** `TestABoxAnswersNobodyOnItsModemOrItsRoofRadio` in tabletcmd, and `TestOnlyThoseOnBoardAreServed`.

**Cost.** Passengers behind a router that also has the modem can't be told from a carrier's subscribers, so that box must name its address. Each connection from beyond loopback reads the interfaces. The kernel still answers a SYN.
