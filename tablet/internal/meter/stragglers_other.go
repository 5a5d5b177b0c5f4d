//go:build !linux

package meter

import "net"

// closeCounting can't tell here what has come and was not read.
func closeCounting(conn net.Conn, _ func(bytes int)) error { return conn.Close() }

func unreadOn(net.Conn) int { return 0 }
