# The tablet's tests in virtual time

## The problem

The tests of the origin, the fleet and the access point [ran in virtual time](quick-tests.md#one-network-in-memory), and the tablet's did not.
Of its 399 tests, 339 need no browser and no ffmpeg. Under the race detector they took 475 s by the clock and computed for 146. The longest waited 30 s for one timer.
Those with a limit, such as that a view starts in time, could fail whenever a core stalled. And nearly all spoke to a made-up origin and made-up sites.

## What moved

101 tests that waited for 0.4 s or more, or that name a time. 21 of them have nothing that misbehaves, and now use `newTown`: a real origin node with its control plane, and two real sites where one is needed.
No check or limit was changed. These are sums of one process for each test, with the race detector, on three cores of a busy machine:

| tests | before, by the clock | processor | after, by the clock | processor |
| --- | --- | --- | --- | --- |
| 80 with made-up parts | 245 s | 25 s | 22 s | 19 s |
| 21 with real parts | 35 s | 9 s | 45 s | 43 s |
| all 101 | 280 s | 34 s | 67 s | 62 s |

So virtual time removes the waits, and real parts cost about 1.6 s of processor for each test. The whole run is bound by its processors, and gets no shorter. The gain is that a stall can't fail these tests.
Each passed 30 of 30 runs under the race detector, nine at a time on three cores. So did an earlier form of all, with made-up parts only.

No made-up part could be deleted. Most tests of a tablet are about a site or an origin that lies, hangs or gives a chosen answer.

## What stayed, and why

| tests | why |
| --- | --- |
| Browsers and ffmpeg | They are processes, with real sockets and clocks |
| The port keeper, resets, unread bytes, hung files, the gateway's interface | They test the kernel's part |
| Leases | A lease runs by the kernel's time since the boot, which virtual time does not move |
| Floods, many callers at once, faults in random order, memory | They mostly compute, and virtual time has one thread |
| Those that neither wait nor name a time | They would gain little, and keep real TCP and several threads in the tests |
| Pieces that are joined, a bad piece, a rogue site, an origin that answers badly | **They never ended.** If an answer ends early with no bytes, the tablet asks again at once. A real round trip takes time, so a deadline comes. In memory it takes none |
| A busload's saves | It hung. It holds the meter's `sync.Mutex` while it waits for the reports to queue |
| A player that hangs up after the next has begun, a browser that has waited | They failed. Each needs a later reading of the clock to be greater |
| A seat's credit across restarts | It leaves goroutines behind, which virtual time counts as a failure |
| A pass across a rotation, the gateway that follows the Wi-Fi | They passed, but tested less: see below |
| `tablet/internal` and `tablet/mobile` | Most of those that wait were in virtual time already |

## Passing is not enough

168 tests were tried first, and 152 passed at once. Three checks found those that passed for the wrong reason, or might hang later.

**Coverage, test by test.** The blocks that each old form reached were compared with the new form's. Two tests no longer reached code that no other of the 339 did: the count of a socket's undelivered bytes, and the taking of a later pass. Both went back.
Most other differences were chores that had fallen into a slow test by chance. Coverage says nothing of a system call that has become slow, which [virtual time can't see](virtual-time-check.md#planted-faults).

**Locks that are held while the clock moves.** Repeating finds such a hang only if a second goroutine happens to want the lock. So one build replaced `sync.Mutex`, by `-overlay`, with one that notes the virtual time at `Lock` and prints its caller if that has changed at `Unlock`.
In one run of each moved test it named no lock of the tablet. It named those of a connection's one reader or writer, of a TLS handshake, and of etcd's open transaction, as the origin's tests have them. Locks for reading were not watched.

**Settings that do nothing.** With a real town in place of the made-up world, 39 tests passed. **Our wrong guess** was that those needed no made-up part.
Eleven still reached for one, and some told the made-up origin to misbehave, to which nobody listened: a test of an origin that stops in mid-chunk passed with one that never stopped. A town's world now has no made-up origin, so such a test panics.
Seven more stayed with the made-up parts. One needs an answer that is an error, and the others gain nothing from real ones.

One table of cases read the clock before virtual time began, so its title that was postponed by an hour was long open. One test failed by that. The time is now read within each test.
