//go:build !linux

package meter

import (
	"errors"
	"time"
)

// SinceBoot fails here.
func SinceBoot() (time.Duration, error) { return 0, errors.New("this needs Linux") }
