package program

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
)

// addLogFlags gives every command --log-level and --log-json. Start sets the default logger from them.
func addLogFlags(root *cobra.Command) (start func(*cobra.Command) error) {
	levelName := root.PersistentFlags().String("log-level", "info", "least level to log: debug, info, warn or error")
	asJSON := root.PersistentFlags().Bool("log-json", false, "log one JSON object a line")
	return func(cmd *cobra.Command) error {
		var level slog.Level
		if err := level.UnmarshalText([]byte(*levelName)); err != nil {
			return fmt.Errorf("--log-level is %q, not debug, info, warn or error", *levelName)
		}
		options := &slog.HandlerOptions{Level: level}
		var handler slog.Handler = slog.NewTextHandler(cmd.ErrOrStderr(), options)
		if *asJSON {
			handler = slog.NewJSONHandler(cmd.ErrOrStderr(), options)
		}
		slog.SetDefault(slog.New(handler))
		return nil
	}
}
