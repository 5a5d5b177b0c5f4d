# Slow syncs let cellular pass the cap

**Found by** an independent fault test.

**How it showed.** With syncs of 0.6 s, six players and a cap of 20 MB, 27.5 MB crossed the modem.

**Cause.** Bytes were counted as they were read, and a reader waits for each save of the count. The kernel meanwhile takes in all that was asked for.

**Fix.** During a save, the tablet looks every 5 ms at what its sockets hold unread. Once that reaches the cap with the count, it closes them, which counts those bytes. That covers manifests and licences too, whose size is not known when they are asked for. Asking only for the range that is left would have covered chunks alone.

**Test.** `TestTheCapHoldsWhileItsCountIsBeingSaved`. The first case now gives 20.4 MB, as it does with a quick disk.

**Cost.** What is unread at the cap is paid for and lost, once a month. The players of that case got 6.9 MB, for 17.2 with a quick disk.
