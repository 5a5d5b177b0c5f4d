//go:build !linux

package netns

import "errors"

// Do needs Linux.
func (*Host) Do(func() error) error { return errors.ErrUnsupported }
