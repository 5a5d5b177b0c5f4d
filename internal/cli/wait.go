package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

// waitFlags let a script wait for a state, and go by the exit status.
type waitFlags struct {
	wanted  bool
	timeout time.Duration
}

// add takes the state in words, such as "every node is healed".
func (f *waitFlags) add(cmd *cobra.Command, state string) {
	cmd.Flags().BoolVar(&f.wanted, "wait", false, "first wait until "+state)
	cmd.Flags().DurationVar(&f.timeout, "timeout", 0, "with --wait: exit 1 after this `time`, such as 10m (default: no limit)")
}

// readOrWait calls read or, with --wait, wait under the time limit.
func readOrWait[T any](ctx context.Context, f waitFlags, read, wait func(context.Context) (T, error)) (state T, err error) {
	switch {
	case !f.wanted && f.timeout > 0:
		return state, errors.New("--timeout goes with --wait")
	case !f.wanted:
		return read(ctx)
	case f.timeout == 0:
		return wait(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	state, err = wait(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		err = fmt.Errorf("gave up after --timeout %v: %w", f.timeout, err)
	}
	return state, err
}
