//go:build !linux

package thrift

func slackenTimers() {}
