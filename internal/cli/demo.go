package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/lab/demo"
)

type demoFlags struct {
	listen string
	length time.Duration
	asJSON bool
}

func demoCommand() *cobra.Command {
	var f demoFlags
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Run a small town on this machine, and watch a clip play in a moving vehicle",
		Long: `Demo starts an origin and 24 access points as real processes, with TLS and shaped links. It
publishes a catalogue, rolls out a placement, and drives 48 vehicles whose passengers watch titles.
It prints the address of a page where a clip plays beside a map of where each chunk came from.
That tablet alone meets a power cut along its road, and steps down to a smaller picture until it ends.
It also prints the addresses of the passenger's page and of the operator's console.

When the time is up it prints the passengers' score. Ctrl-C ends it early, and leaves nothing behind.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.run(cmd); cmd.Context().Err() == nil {
				return err
			}
			return nil // Ctrl-C is the usual way to end a demo
		},
	}
	cmd.Flags().StringVar(&f.listen, "listen", "127.0.0.1:0", "address of the page; port 0 picks a free one")
	cmd.Flags().DurationVar(&f.length, "for", time.Hour, "how long to drive")
	cmd.Flags().BoolVar(&f.asJSON, "json", false, "print the score as one JSON object, and all else on standard error")
	return cmd
}

func (f *demoFlags) run(cmd *cobra.Command) (err error) {
	if f.length < time.Second || f.length > 24*time.Hour {
		return fmt.Errorf("--for is %v, and must be from 1s to 24h", f.length)
	}
	listener, err := wire.Listen(cmd.Context(), f.listen)
	if err != nil {
		return err
	}
	defer listener.Close()
	signal.Ignore(syscall.SIGPIPE) // It would end the demo before that has removed its folder.
	dir, err := os.MkdirTemp("", "roadside-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	d, err := demo.Start(cmd.Context(), demo.Options{Dir: dir, For: f.length})
	if err != nil {
		return err
	}
	out := cmd.OutOrStdout()
	if f.asJSON {
		out = cmd.ErrOrStderr()
	}
	fmt.Fprintf(out, "\nWatch at http://%[1]s/\nor give any HLS player http://%[1]s%[2]s\n\n", listener.Addr(), demo.ClipPath)
	fmt.Fprintf(out, "The passenger's page is at http://%s%s (only \"clip\" is real video)\n", listener.Addr(), demo.PassengerPath)
	fmt.Fprintf(out, "The operator's console is at %s\n\n", d.ConsoleURL())
	result, err := d.Run(cmd.Context(), listener)
	switch {
	case err != nil:
		return err
	case f.asJSON:
		return json.NewEncoder(cmd.OutOrStdout()).Encode(result)
	}
	fmt.Fprintf(out, "%d chunks played: %.1f%% late, %.2f%% of the time stalled, %d violations\n",
		result.PlayedChunks, 100*result.LateShare, 100*result.StallShare, result.Violations)
	return nil
}
