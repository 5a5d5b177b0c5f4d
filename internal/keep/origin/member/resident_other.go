//go:build !linux

package member

import "context"

// keepResident does nothing where an origin node is run only to try it out.
func (m *Member) keepResident(context.Context, *running) {}
