# A firewall that cuts lanes cuts every download

Found by an independent tester, on the real programs. No release has it.

## How it showed

Some firewalls let a connection begin, and drop or reset it once they see that it is not TLS. A lane then joins, and loses the first bytes that are put on it. That ends the whole stream, and the next connection opens lanes again.

A site relayed 30 chunks of 3 MB in a minute, over 20 Mbps with 60 ms and 3% loss. The table has those that came, in one run each.

| the firewall | before lanes | with lanes | now |
| --- | --- | --- | --- |
| none | 3 | 30 | 30 |
| drops each join | | 28 | |
| passes the join, and drops what follows | | 3 | 29 |
| passes the join, and resets what follows | | 5 | 29 |

Over cellular with 4% loss, a chunk took 4 to 15 s in place of 0.8. A link without loss opened no lanes, and so was not harmed.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Send a lost lane's bytes again on another | Each end would have to keep and acknowledge them, as TCP already does |
| Prove each lane with a few kB both ways before its use | It costs every lane a round trip, where a contact lasts seconds |
| A TLS handshake on each lane | Lanes share one session to spare a router that |
| **Do without lanes where they have failed** | Chosen. It costs nothing elsewhere |

## Fix

A connection that ends after it has used further lanes has failed if none of them carried 8 kB. After two such in a row, its dialler opens no lanes to that address for 10 minutes (`internal/api/link/barred.go`).
A wrong verdict costs little, as the table's second row shows.

A firewall that lets more than 8 kB pass is not noticed. A tablet's radio has a new dialler at each contact, and so learns nothing, but no firewall lies on that way.

## Test

`TestADiallerDoesWithoutLanesWhereAFirewallCutsThem`, in which all four downloads failed before.
