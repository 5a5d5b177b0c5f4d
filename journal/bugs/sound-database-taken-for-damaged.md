# A sound database was taken for damaged

Found by a developer, a model, when one of the fleet's tests failed on a very busy machine.

## How it showed

Once: a lone node stopped at its first check, with "etcd's database fails its checksum at revision 81", and advised a restore.

## Cause

By reading, since it did not repeat. etcd tells its watchers of a write before it raises its revision. The ledger takes its revision from a watch, and
an audit in between got "future revision", which it took for lost records.

## Fix

An audit of a running node first waits until that revision can be read. At a start, a saved revision that the database lacks is still damage.

## Test

`TestAWriteThatIsStillEndingIsNoDamage` in internal/origin/member.

## Cost

One read of one key for each audit.
