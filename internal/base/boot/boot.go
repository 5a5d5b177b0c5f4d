// Package boot tells a restart of a process from one of its machine, or from another machine.
package boot

import (
	"os"
	"strings"
)

// ID names the machine and its last start. It is empty where that is not known.
func ID() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	host, hostErr := os.Hostname() // Containers share a boot, but not their files.
	if err != nil || hostErr != nil {
		return ""
	}
	return host + "/" + strings.TrimSpace(string(id))
}
