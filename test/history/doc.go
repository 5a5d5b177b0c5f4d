// Package history is a drill on real processes: stalls are staged, the origin loses its leader and is restarted, and the
// command and the console must still give each one's place and cause. It takes five minutes on the real clock:
//
//	go test -tags drill -v ./test/history
package history
