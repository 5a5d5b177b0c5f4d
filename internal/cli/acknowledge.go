package cli

import (
	"bytes"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
)

// heldOutput keeps back all that is written once a batch has had to wait.
type heldOutput struct {
	batch *originapi.Batch
	out   io.Writer
	held  bytes.Buffer
}

func (h *heldOutput) Write(p []byte) (int, error) {
	if h.held.Len() > 0 || h.batch.Left() > 0 {
		return h.held.Write(p)
	}
	return h.out.Write(p)
}

// inOneBatch has a command wait for the leases once, after all its changes. What it prints is their acknowledgement, and so waits too.
func (f *operatorFlags) inOneBatch(cmd *cobra.Command) *cobra.Command {
	f.batch = new(originapi.Batch)
	run := cmd.RunE
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		output := &heldOutput{batch: f.batch, out: cmd.OutOrStdout()}
		cmd.SetOut(output)
		failure := run(cmd, args)
		err := outwaitLeases(cmd.Context(), cmd.ErrOrStderr(), f.batch.Left())
		if err == nil {
			_, err = output.held.WriteTo(output.out)
		}
		return errors.Join(failure, err)
	}
	return cmd
}

// change is operate for a command whose changes a lease may contradict.
func (f *operatorFlags) change(cmd *cobra.Command, run func(client *originapi.Client, args []string) error) *cobra.Command {
	return f.inOneBatch(f.operate(cmd, run))
}
