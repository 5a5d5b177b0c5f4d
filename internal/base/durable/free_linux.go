package durable

import "syscall"

// blockBytes is the unit of the counts. Bsize is only the best size for a transfer.
func blockBytes(stat *syscall.Statfs_t) uint64 { return uint64(stat.Frsize) }
