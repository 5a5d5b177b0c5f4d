# A tablet's reader spins on a lasting time-out

In [a drill of 12,000 sites](../where-the-time-goes.md), the first machine's vehicles stopped after about 170 s. Its process then kept seven cores busy, and never said why the run had ended.
A dump showed 20 goroutines in `gatherer.Read`, in its loop for reads that have met a deadline.

The gatherer ends its own wait with a deadline, and took every such error for its own. By reading, the drill had ended with a time-out as its cause, and each shaped link then gave that cause for every read.
A plain socket can't do so, but a connection from an app's own `Dial` can. It now reads again only as often as it has set a deadline. `TestAGathererPassesOnATimeOutThatIsNotItsOwn` failed before.
