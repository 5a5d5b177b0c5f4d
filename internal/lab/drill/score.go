package drill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
)

// Play runs a drill, or this machine's part of one, from start to end. Its records stay in options.Dir.
func Play(ctx context.Context, options Options) error {
	d, err := Start(ctx, options)
	if err != nil {
		return err
	}
	return errors.Join(d.Run(ctx), d.Close())
}

// Score plays a drill on this machine and judges it. Without options.Dir it works in a temporary
// folder, which it keeps only if a promise was broken.
func Score(ctx context.Context, options Options, logPath string) (result *Result, err error) {
	if logPath != "" {
		// A mistyped path should not cost a whole run.
		if err := os.WriteFile(logPath, nil, 0o644); err != nil {
			return nil, fmt.Errorf("create the transfer log: %w", err)
		}
	}
	if options.Dir == "" {
		if options.Dir, err = os.MkdirTemp("", "roadside-drill-"); err != nil {
			return nil, err
		}
		defer func() {
			if result != nil && result.Violations > 0 {
				slog.Warn("keeping the logs and records", "folder", options.Dir)
			} else {
				err = errors.Join(err, os.RemoveAll(options.Dir))
			}
		}()
	}
	if err := Play(ctx, options); err != nil {
		return nil, err
	}
	return Judge(options.City, options.Live, options.Dir, logPath)
}
