package durable

import "syscall"

func blockBytes(stat *syscall.Statfs_t) uint64 { return uint64(stat.Bsize) }
