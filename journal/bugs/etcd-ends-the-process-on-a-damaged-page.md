# etcd ends the process when it is the first to meet a damaged page

Found by a model that read the code, and seen by an independent fault test that flipped bits in a running node's files. It is open.

The node exits with a panic of bbolt's. Its unit starts it again after 2 s, and it then finds the damage and rejoins.

## Tried

etcd passes a panic of the goroutine that applies entries to its logger, so I had our hook take that for damage. It caught the panic in two runs of three, and the process still ended in all three.
bbolt's pages are also read by the goroutine that commits, at each tick and at a stop. That has no hook, and Go can't recover another goroutine's panic.

What is left is a patched etcd, or one in a process of its own. Either would end in the same rejoin, and would save only the restart.

`TestKnownIssueEtcdEndsTheProcessOnADamagedPage` in internal/keep/origin/member shows it.
