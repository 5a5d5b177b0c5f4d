# Forgotten connections stop the origin for minutes

Found by an independent fault test. c202f09c has it too.

## How it showed

A firewall between the origin's nodes forgot its connections: it dropped the packets of the open ones, and passed new ones. The nodes recovered in 8 s.
Ten seconds later it happened again, and a sound node was out for 150 s. With the third node stopped, so was the whole origin.

## Cause

Only the sender's end of a Raft stream had a limit on silence. etcd 3.7 sets its own in `Transport.Dial`, which `DialContext` overrides.
So the receiver asked for a new stream only when its keep-alive gave up, after 165 s. Meanwhile each message went in a request of its own, from four senders with no limit on time.
The second fault left all four waiting on kept connections.

## Fix

etcd keeps no connection whose other machine has acknowledged nothing for 5 s. `member/silence.go` has the kernel probe each one every second, and end it then.
A paused node's machine still answers the probes. The kernel also counts a full receive buffer as silence. That costs a message, which Raft sends again, but it could starve a snapshot on a slow disk, so a snapshot gets 30 s.

| way to reach etcd's connections | verdict |
| --- | --- |
| Set the dialer of its transports | A data race: they are in use before etcd returns the server |
| **`RegisterProtocol("https")` on them, which is safe at any time, with a hook on each request's connection** | Built. The transports are private fields, read as the log in memory is |
| Have the receiver close the connection after each message | A TLS handshake for each, and the stream stays dead |
| Remove a silent peer from etcd's transport, and add it again | It races with changes of membership, and must tell a paused peer from a lost connection |

The hook alone misses the streams that etcd asks for while it starts, and those may last for its whole run. The test of streams showed that. So etcd's logger holds them back until the hook is in place.

On real processes, the nodes are now ready 6 to 7 s after the second fault, and 6 to 9 s after one that follows a burst of publishes. A voter that was paused for 15 s was ready in 0.7 s.

## Cost

Six socket options for each request that etcd makes, and a probe a second on each idle connection. Messages on a stream, which is the usual way, pay nothing, so it was not timed.
No format or protocol changes. A node of c202f09c keeps its own dead connections until it is upgraded.

## The nodes' own calls

Those, such as the ones that carry objects, have other connections. An idle one ended after 30 s, and one with bytes to send when its call gave up, after a minute at most.
With one node stopped and six publishers at work, one fault held 3 of 18 publishes for 21 to 22 s on real processes.

The kernel's limit also ends a call to a node whose disk is slow to take a batch: with it always set, the test's slow reader is reset. So `wire.DialPeer` reads each socket's state every second,
and sets the limit only while nothing has been acknowledged for 2 s, and a packet has been sent again or three probes are unanswered. A full buffer does neither, since its machine answers.
The kernel still does the ending, with its usual error. Closing the connection ourselves would have looked like the caller's own doing. It costs two system calls a second for each connection.

The same fault on nodes in one process, three runs each, side by side. Each of six publishers' slowest publish took:

| | |
| --- | --- |
| before | 7.1 to 7.6 s, and 20.1 s for one of the 18 |
| after | 5.5 to 5.9 s |

A call no longer outlasts a partition of over 5 s. It fails, or is sent again on a new connection, as etcd's are.

## Test

`TestANodeGivesUpAStreamThatAFirewallHasForgotten` and `TestANodeGivesUpAMessageOnAConnectionThatAFirewallHasForgotten` in internal/keep/origin drop a socket's packets with a filter, which needs no privilege.
`TestACallBetweenNodesEndsIfItsPacketsGoUnansweredButNotIfItsReaderIsSlow` does so for the nodes' own.
