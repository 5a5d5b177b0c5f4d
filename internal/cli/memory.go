package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/base/memory"
)

// withinMemory has a command whose memory grows with its scenario end with the reason, before the kernel
// would end it without one.
func withinMemory(cmd *cobra.Command) *cobra.Command {
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		limit := memory.OfProcess()
		limit.TellCollector()
		return runWithin(cmd.Context(), limit, func() error { return run(cmd, args) })
	}
	return cmd
}

// runWithin leaves the work running if it outgrows the limit, since planning can't be stopped. The process must then end.
func runWithin(ctx context.Context, limit memory.Limit, work func() error) error {
	watching, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	ended := make(chan error, 1)
	go func() {
		ended <- work()
		stop()
	}()
	err := limit.Watch(watching)
	if err != nil {
		return fmt.Errorf("%w: give it more, or a smaller scenario; docs/deployment.md says what each command needs", err)
	}
	return <-ended
}
