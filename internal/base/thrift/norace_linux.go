//go:build !race

package thrift

const detectsRaces = false
