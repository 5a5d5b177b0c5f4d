package program

import (
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"
)

// LogLevel is that of the default logger.
var LogLevel slog.LevelVar

// addLogFlags gives every command --log-level and --log-json. Start sets the default logger from them.
func addLogFlags(root *cobra.Command) (start func(*cobra.Command) error) {
	levelName := root.PersistentFlags().String("log-level", "info", "least level to log: debug, info, warn or error")
	asJSON := root.PersistentFlags().Bool("log-json", false, "log one JSON object a line")
	return func(cmd *cobra.Command) error {
		if err := LogLevel.UnmarshalText([]byte(*levelName)); err != nil {
			return fmt.Errorf("--log-level is %q, not debug, info, warn or error", *levelName)
		}
		options := &slog.HandlerOptions{Level: &LogLevel}
		var handler slog.Handler = slog.NewTextHandler(cmd.ErrOrStderr(), options)
		if *asJSON {
			handler = slog.NewJSONHandler(cmd.ErrOrStderr(), options)
		}
		slog.SetDefault(slog.New(handler))
		return nil
	}
}
