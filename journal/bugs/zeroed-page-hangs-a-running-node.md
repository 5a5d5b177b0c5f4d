# Damage under a running etcd ended in a panic, a hang, or a second damaged disk

Found by independent tests of the origin, by models.

## How it showed

- `bit-flip-in-metadata-panics-a-node`: a record that could not be parsed ended the process.
- `zeroed-page-hangs-a-running-node`: the node lived on with etcd's lock held, went on voting, and ignored SIGTERM.
- `flipped-member-record-spreads`: a flipped bit in the list of members was sent to a node that was far behind. After a power cut two disks of three were damaged.

## Cause

A running node checked its database only through etcd, and only its keys. etcd panics on what it can't parse. In the node's own check that ended the process,
and in a peer's request the panic was recovered with a lock still held.

## Fix

- One reader checks every page and record of the file as plain bytes, etcd's own records included. It runs before a start, before each hash of the database,
  and before the node vouches for a copy that it has sent. An open read transaction keeps bbolt from reusing the pages meanwhile.
  My first version assumed that it kept those of later transactions too, which it does not.
- Each read through etcd takes a panic for damage, so the node leaves and rejoins. If etcd has not stopped 20 s after one, the process exits, and the next start finds the damage.
- A passed check counts toward HEALED for 40 s, and peers get time in proportion to the database's size.

If one of etcd's own goroutines meets the damage first, as a write to that page does, the process still ends with a panic. Nothing in the process can recover that.
etcd's logger sees a panic of the goroutine that applies entries, but that leaves the database locked, so etcd could not be stopped. The goroutine that commits has no such hook. `TestKnownIssueEtcdEndsTheProcessOnADamagedPage` shows it.
It rejoins at its next start. On real processes, 54 rounds of three flipped bits or zeroed pages under a running node all ended in a rejoin, 3 of them after such a panic.

## Test

`TestDamageOnWhichEtcdPanicsEndsInARejoin` in internal/origin.

## Cost

The database's file is read once more for each comparison, which is three times in 10 s with three nodes. The check knows the names of etcd's own records, so a new release of etcd may need more.
