package program

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/spf13/cobra"
)

// watchedOutput remembers the first write that fails, so that no command has to check its own.
type watchedOutput struct {
	out     io.Writer
	failure atomic.Pointer[error]
}

func (w *watchedOutput) Write(p []byte) (int, error) {
	n, err := w.out.Write(p)
	if err != nil {
		w.failure.CompareAndSwap(nil, &err)
	}
	return n, err
}

// watchOutput covers all commands, and their help. check adds lost output to a command's result.
func watchOutput(root *cobra.Command) (check func(result error) error) {
	output := &watchedOutput{out: root.OutOrStdout()}
	root.SetOut(output)
	return func(result error) error {
		failure := output.failure.Load()
		if failure == nil || errors.Is(result, *failure) {
			return result
		}
		return errors.Join(result, fmt.Errorf("the command has run, but its output is lost: %w", *failure))
	}
}
