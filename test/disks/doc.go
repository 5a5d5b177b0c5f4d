// Package disks runs the shipped program on a file system whose files hang, fail or are full, one kind at a time.
// It learns the kinds from what each daemon puts in its folder, so a new one is tried without being named here.
// It needs Linux, user namespaces and /dev/fuse.
package disks
