package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
)

// keysDir is where init puts a cluster's keys, and the other commands look for them.
const keysDir = "keys"

// operatorPatience outlasts an election, or a node's restart.
const operatorPatience = 15 * time.Second

// operatorFlags are how a command reaches the origin as an operator.
type operatorFlags struct {
	origins    []string
	credential string
	// impatient makes a call fail once each node has, where the caller asks again by itself.
	impatient bool
	// batch is set by inOneBatch.
	batch *originapi.Batch
	// These are set by client. Loaded is the credential as it was read.
	bundle *trust.Bundle
	holder *trust.Credential
	loaded []byte
}

func (f *operatorFlags) add(cmd *cobra.Command) {
	addOriginFlag(cmd, &f.origins)
	cmd.PersistentFlags().StringVar(&f.credential, "credential", cmp.Or(os.Getenv("ROADSIDE_CREDENTIAL"), filepath.Join(keysDir, trust.OperatorFile)),
		"the operator's credential `file` ($ROADSIDE_CREDENTIAL)")
}

func addOriginFlag(cmd *cobra.Command, origins *[]string) {
	cmd.PersistentFlags().StringSliceVar(origins, "origin", strings.Split(cmp.Or(os.Getenv("ROADSIDE_ORIGIN"), "localhost:"+originapi.DefaultPort), ","),
		"the origin nodes' `addresses`, with commas between them ($ROADSIDE_ORIGIN)")
}

func (f *operatorFlags) client() (*originapi.Client, error) {
	credential, err := trust.LoadCredential(f.credential)
	if err != nil {
		return nil, err
	}
	f.bundle, f.holder = credential.AsBundle(), credential
	f.loaded = credential.PEM()
	options := originapi.Options{Dial: wire.DialProbing, Patience: operatorPatience, Keys: f.bundle, Batch: f.batch}
	if f.impatient {
		options.Patience = 0
	}
	return originapi.New(f.origins, credential, options), nil
}

// operate gives a command the operator's flags, and has it call run with a client.
func (f *operatorFlags) operate(cmd *cobra.Command, run func(client *originapi.Client, args []string) error) *cobra.Command {
	f.add(cmd)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		return f.call(cmd.Context(), func(client *originapi.Client) error { return run(client, args) })
	}
	return cmd
}

// call gives run a client.
func (f *operatorFlags) call(ctx context.Context, run func(*originapi.Client) error) error {
	client, err := f.client()
	if err != nil {
		return err
	}
	defer f.close(ctx, client)
	return run(client)
}

// close ends the use of a client.
func (f *operatorFlags) close(ctx context.Context, client *originapi.Client) {
	defer client.Close()
	err := f.keepUp(ctx, client)
	if err != nil && ctx.Err() == nil {
		slog.Warn("the credential is not up with the origin's keys", "file", f.credential, "error", err)
	}
}

// keepUp follows any rotation that the client has heard of, and saves the credential.
func (f *operatorFlags) keepUp(ctx context.Context, client *originapi.Client) error {
	err := f.bundle.CatchUp(ctx, client)
	if err != nil || bytes.Equal(f.holder.PEM(), f.loaded) {
		return err
	}
	saved, err := trust.LoadCredential(f.credential)
	if err != nil || !bytes.Equal(saved.PEM(), f.loaded) { // Another command has written it meanwhile.
		return err
	}
	return durable.Rewrite(f.credential, f.holder.PEM())
}

// newTable aligns tab-separated columns. Flush writes them.
func newTable(out io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(out, 0, 0, 2, ' ', 0) }

func printJSON(out io.Writer, v any) error {
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}
