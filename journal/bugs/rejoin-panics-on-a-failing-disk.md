# A node that rejoined on a failing disk panicked

Found by an independent fault test.

## How it showed

Reads of a voter's `etcd/member/snap/db` gave EIO. It found the damage, began to rejoin on a new file, and ended with "panic: failed to open database", every time.

## Cause

etcd opens its database in a goroutine of its own, and panics there. A start inspects the file first, but a rejoin has none to inspect. That goroutine can't simply be ended, since its caller would wait for ever.

## Fix

Before it starts etcd, a rejoin writes a page in the database's place, and reads it back. While that fails, the node stays up, names the error in `/readyz`, and tries again.

## Cost

Two syncs for each rejoin. A disk that passes this trial and then fails still ends the process, as does any damaged page that etcd's own goroutine is the first to meet.

## Test

`TestANodeThatRejoinsOnAFailingDiskStaysUpAndSaysWhy` in test/disks, which failed before.
