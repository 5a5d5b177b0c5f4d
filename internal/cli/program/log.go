package program

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"
)

// LogLevel is that of the default logger.
var LogLevel slog.LevelVar

// addLogFlags gives every command --log-level and --log-json. Start sets the default logger from them.
// That logger is the whole process's, so it writes to the process's standard error, and never to one command's writer.
func addLogFlags(root *cobra.Command) (start func() error) {
	levelName := root.PersistentFlags().String("log-level", "info", "least level to log: debug, info, warn or error")
	asJSON := root.PersistentFlags().Bool("log-json", false, "log one JSON object a line")
	return func() error {
		if err := LogLevel.UnmarshalText([]byte(*levelName)); err != nil {
			return fmt.Errorf("--log-level is %q, not debug, info, warn or error", *levelName)
		}
		options := &slog.HandlerOptions{Level: &LogLevel}
		var handler slog.Handler = slog.NewTextHandler(os.Stderr, options)
		if *asJSON {
			handler = slog.NewJSONHandler(os.Stderr, options)
		}
		slog.SetDefault(slog.New(handler))
		return nil
	}
}
