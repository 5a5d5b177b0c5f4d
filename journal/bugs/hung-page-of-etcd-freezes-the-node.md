# A hung page of etcd's database froze the whole node

Found by [the test that spoils each kind of file](../disk-kinds.md).

## How it showed

With the database's pages out of memory and its reads hanging, the node answered nothing, not even `/healthz`.

## Cause

etcd maps the file. A goroutine in a page fault keeps its core and can't be stopped for the collector, so the next collection halts the process.

## Options

| Option | Outcome |
| --- | --- |
| etcd's `MemoryMlock` | Read, and not used. bbolt fails a commit once the file outgrows the limit, and etcd then ends the process. The file grows by 16 MB, and the usual limit is 8. It also unlocks all of it at each growth |
| Lock the pages in use through a second mapping | Chosen. The page cache is shared, so etcd's reads need no disk. A refusal costs only a line in the log |
| Put a private copy in place of bbolt's mapping | Not built. It needs no limit, but reaches into bbolt's private fields, and the checks that read through etcd would no longer see damage on the disk |
| Run etcd in a process of its own | Not built. Admission reads etcd's log in memory, and checks each of Raft's messages |

## Fix

Twice a second the node locks the database's pages in use, and 256 kB beyond them. It follows a file that a leader's snapshot has replaced. The service's unit lifts the limit on locked memory.

## Test

`TestAPageOfEtcdThatHangsLeavesItsNodeAnswering`, which was the known issue's test, and the trials of that file and of a voter's whole folder, which used to spoil only its syncs. All three fail without the fix.
The test's file system dropped pages by an order that FUSE obeys even for locked ones, and at each open. It now drops all that no process has locked, as a shortage of memory does.

## Cost

The database stays in memory. The node already read all of it every 10 s.

## What is left

A process can't raise its own limit. Where that is below the database's size, as it may be outside the shipped unit, the node can freeze as before, and its log says so:
`TestKnownIssueAPageOfEtcdThatHangsFreezesANodeThatMayLockNoMemory`. So it can on a file system that drops locked pages, as FUSE may.
