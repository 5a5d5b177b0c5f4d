// Package mounttest lets a test plug disks in and out, with no privilege.
package mounttest
