// Package program holds what the three programs share: log flags, checks on arguments, the version and signals.
package program

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// New makes root the top command of a program. Its subcommands must have been added.
func New(root *cobra.Command) *cobra.Command {
	root.SilenceUsage = true
	root.SilenceErrors = true
	root.SetHelpCommand(helpCommand())
	root.InitDefaultCompletionCmd()
	refuseUnknown(root)
	refuseOctal(root)
	explainArgs(root)
	startLog := addLogFlags(root)
	root.PersistentPreRunE = func(cmd *cobra.Command, args []string) error {
		err := cmp.Or(checkNumbers(cmd.Flags()), checkPaths(cmd, args))
		if err != nil {
			return err
		}
		return startLog()
	}
	return root
}

// Alone makes one of roadside's commands a program of its own: "roadside ap" becomes roadside-ap.
func Alone(cmd *cobra.Command) *cobra.Command {
	cmd.Use = "roadside-" + cmd.Use
	cmd.Version = fullVersion()
	cmd.CompletionOptions.DisableDefaultCmd = true
	return New(cmd)
}

// Main runs a program until it ends or is signalled. If it fails, or its output can't be written, Main says why and exits with status 1.
func Main(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals()...)
	// Some work, such as planning, runs to its end. A later signal stops that too. The pause is for
	// senders that signal both a process and its group.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	checkOutput := watchOutput(root)
	err := checkOutput(root.ExecuteContext(ctx))
	if err == nil && ctx.Err() != nil {
		slog.Info("stopped", "cause", context.Cause(ctx))
	}
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		os.Exit(1)
	}
}

// stopSignals include that of a closed terminal, unless the program runs under nohup.
func stopSignals() []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if signal.Ignored(syscall.SIGHUP) {
		return signals
	}
	return append(signals, syscall.SIGHUP)
}
