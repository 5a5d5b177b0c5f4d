# The origin lets work in as fast as it gets through it

## The problem
At 2.5 times its capacity, an origin opened 3 to 25 views a second of 135, lost its leader, and stayed so after the load had fallen to a quarter ([the bug](bugs/crowd-collapses-a-busy-origin.md)).
A gate bounds how much of one kind of work is under way, but not the run queue, and a refusal that has parsed a hello is too dear to be made ten times for each answer.

## The design
- **A turnstile** gives a few turns, and the next few once a byte that it has written to a pipe comes back through Go's poller. By then every socket that was ready before has been seen. So it needs no rate, and a node with a core to spare holds nobody up.
- A round has 2 to 32 turns for each core, and shrinks when it takes over 30 ms. With always two, a plan on the same core would leave callers a sixth of it, by arithmetic.
- Each step of a caller takes a turn of [its rank](../docs/origin.md#overload): the two halves of its handshake, and each request. Nothing ends a turn, so a slow client holds nothing.
- **A lobby** keeps a new connection as a bare descriptor, and peeks at its hello for the rank. A refusal is `accept4`, `recvfrom` and `close`. It comes only after 1.5 s, since a caller that is refused at once is back at once.

## Each step
Three voters shared one core with nine busy loops, on a machine whose load was 70 to 250 on 32 cores. Equal runs differ by a third, and each figure is from one or two runs.
The first three rows have callers that copy tablets' waits and retry for a minute. The others have `bench/crowd.sh`, at 800 views a second.

| each row adds to the last | result |
| --- | --- |
| release 6 | 56% of its capacity, from 10 s into a rush of 2.5 times to 20 s after it. Its finder saw a third to nothing |
| The turnstile, with a goroutine and a `net.Conn` for each that waits ([the lobby](turnstile.portable-lobby.diff)) | 54 and 43%. Accepting, waiting and closing were two fifths of the profile |
| Bare descriptors | 97 and 76% |
| the same, under real tablets | 13 to 50 views a second. The leader was lost in every run, and a purge took 22 to 31 s |
| A round lasts until `Accept` has taken its guests | 22 a second. The leader stayed, but etcd twice had none for a moment |
| The handshake's second half, and the first request, take turns too | 36 a second, with no election, and a purge in 3.4 s. In this row and the last, the tablets began 1.5 s late |

[The figures](../docs/performance/origin.md#past-its-capacity) are from after that.

## Wrong guesses
- I took the hello's parsing for the cost of a refusal. Go's own set-up of a connection, with its ten system calls and its goroutine, was enough to keep the collapse.
- I blamed the garbage collector for the lost leaders, since each stall came with a collection. A log of the rounds had 700 callers let in within a millisecond, with nothing runnable.
  The kernel was holding `Accept`'s thread back in a system call, so the process looked idle.
- I let a handshake's turn pay for the rest of it. Replies come a round trip later and may come together: a dump had 293 certificates waiting to be checked, in front of the votes.

## Options that were not built
| option | why not |
| --- | --- |
| Leave the excess in the kernel's queue, where it is free | That serves the oldest first, and when full drops nodes and operators too |
| A second port, or a socket filter by address | The first changes every firewall, and the second doesn't know where an operator is |
| A bound on handshakes in progress | It must be wide for far callers and narrow for a slow core, and silent callers would fill it |
| Move the access point from its gate to the turnstile | Its joins are tuned to the radio, and were not at fault. It is now the only user of `Limits.Handshakes` and `Gate.Pass` |

## What is left
- Refusals are cheap, not free, and a tablet that is refused tries all three nodes. One try for each rest would about halve them. The bench charges the kernel's work for an incoming packet to the sender.
- **Tablets with many views each, on kept connections, still collapse it.** With `-kept 500` at four times 337 views a second, 102 opened, and tablets dialled 1,800 times a second. The leader stayed.
  A late or refused request sends its tablet to another connection, so cheap requests turn into dear handshakes. Views that have begun were then put ahead of new ones, and the longest rest was cut from 12 s to 8.
  Neither was measured alone. A later run with `-kept 3000` opened 81 of 600 a second, but its tablets dialled three times for each view even before the rush, which was not traced.
- A claim of rank is not proven. A flood that poses as staff leaves each other rank one turn in 64 or more.
- The loss of a leader that returns to 6,000 sites did not show. With three voters on one core, all killed and started, 99% of the agents were back after 50 s, and after 49 s with release 6. Neither lost its leader, in one run each.
- Other systems than Linux have no lobby, and wait for the turn once the hello is parsed.
