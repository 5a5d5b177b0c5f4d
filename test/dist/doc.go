// Package dist tests the archives that "make dist" writes.
package dist
