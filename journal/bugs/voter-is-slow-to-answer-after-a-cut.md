# A voter is slow to answer after a cut

c202f09c has it too. Found by [an independent recorded check](../eighth-check.md): in 2 of 24 cuts of 12 s, the voter answered again only after 3 s.

## How it showed

Real nodes, each in its own network namespace, had one voter's packets to and from its peers dropped, again and again. The others answer meanwhile. No document gives a time for this.

| cut | cases | until its first answer |
| --- | --- | --- |
| 12 s | 32 | 0.4 to 1.8 s. Eight more, on starved cores, took up to 9 s |
| 11.5 to 13.5 s, with etcd's whole log, on a busy machine | 28 | 0.3 to 5.3 s, and over 2.4 s in five |
| 19 s, on this release and c202f09c | 16 | Ten within 1.3 s, and the rest in 2.1 to 8.1 s |

## Cause

It is TCP's back-off, on connections that etcd never gives up.

1. After 5 s of silence, the leader's kernel ends Raft's streams to the voter. The voter is not told, and asks for no new ones: etcd 3.7 sets its limit on reads in `Transport.Dial`, which `DialContext` overrides. Only its keep-alive, after 30 s, finds out.
2. The leader falls back on one request for each message, with four workers and no limit on time.
3. A worker that must dial tries every second. But one that has a kept connection writes to it, and then waits for TCP, whose pauses double: 3.2, 6.4, 12.8 s. Such connections are left from an earlier cut, for 2 minutes.

In a case of 3.2 s, new connections passed within 0.1 s. The leader had five that were each in their fifth back-off, and dropped its heartbeats for a full buffer. The voter heard it at 3.0 s, as the first of them came free.
In each of the five slow cases, the voter heard the leader within 0.2 s of the last dropped heartbeat. None of the 28 had an election.

The wrong guesses were an election, the end of the other two's pair, and the 3 s that a survey waits for a log.

## Fix

[The kernel now ends each of etcd's connections after 5 s of silence](forgotten-connections-stop-the-origin.md), at the end that dialled it too. That file has the options and the cost.

Sixteen cuts of 12 to 19 s each, 4 s apart, on real nodes in their own namespaces:

| | until the voter's first answer |
| --- | --- |
| before | 0.3 to 7.9 s, and over 2.4 s in six |
| now | 1.2 s at most |

## Test

`TestANodeGivesUpAStreamThatAFirewallHasForgotten` and `TestANodeGivesUpAMessageOnAConnectionThatAFirewallHasForgotten` in internal/keep/origin.
An earlier test only held back the sender's writes. Its machine went on acknowledging, as a paused node's does, and such a stream is rightly kept.
