package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

// shownNames is how many holders a line names.
const shownNames = 10

// keysReport says how far a rotation has come.
type keysReport struct {
	Nodes []originapi.Node `json:"nodes"`
	// KeyStep is the furthest node's.
	KeyStep trust.Step `json:"key_step"`
	// Behind are the access points that are up and have not taken that step.
	Behind  []string           `json:"behind"`
	Holders []originapi.Holder `json:"holders"`
}

func keysCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "keys", Short: "Show and rotate the origin's keys", Args: cobra.NoArgs}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.AddCommand(rotateCommand())
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		report, err := reportKeys(cmd.Context(), client)
		if err != nil {
			return err
		}
		return show(cmd.OutOrStdout(), *asJSON, report, printKeys)
	})
}

func reportKeys(ctx context.Context, client *originapi.Client) (report keysReport, err error) {
	report.Nodes, err = client.Nodes(ctx)
	if err != nil {
		return report, err
	}
	for _, node := range report.Nodes {
		report.KeyStep = max(report.KeyStep, node.KeyStep)
	}
	report.Holders, err = client.Holders(ctx)
	if err != nil {
		return report, err
	}
	steps := map[originapi.Subject]trust.Step{}
	for _, holder := range report.Holders {
		steps[holder.Subject] = holder.KeyStep
	}
	aps, err := fleetapi.NewClient(client).APs(ctx)
	report.Behind = []string{}
	for _, ap := range aps {
		working := ap.Health == fleetapi.HealthUp || ap.Health == fleetapi.HealthReconnecting
		if working && steps[originapi.Subject{Role: trust.RoleAP, Name: ap.Name}] < report.KeyStep {
			report.Behind = append(report.Behind, ap.Name)
		}
	}
	return report, err
}

func printKeys(out io.Writer, report keysReport) error {
	table := newTable(out)
	fmt.Fprintln(table, "NODE\tKEYS\tSTATE")
	for _, node := range report.Nodes {
		keys := "?"
		if node.Keys != "" {
			keys = node.KeyStep.String()
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", node.Name, keys, cmp.Or(node.Problem, "serving"))
	}
	fmt.Fprintln(table, "\nROLE\tON RECORD\tBEHIND\t")
	for _, role := range trust.Enrolled() {
		holders := slices.DeleteFunc(slices.Clone(report.Holders), func(h originapi.Holder) bool { return h.Role != role })
		var behind []string
		for _, holder := range holders {
			if holder.KeyStep < report.KeyStep {
				behind = append(behind, holder.Name)
			}
		}
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\n", role, len(holders), len(behind), someNames(behind))
	}
	if len(report.Behind) > 0 {
		fmt.Fprintf(table, "\nup, and behind: %s\n", someNames(report.Behind))
	}
	return table.Flush()
}

func someNames(names []string) string { return abridged(names, shownNames) }

func rotateCommand() *cobra.Command {
	var op operatorFlags
	cmd := &cobra.Command{
		Use:   "rotate [DIR]",
		Short: "Take the next of a rotation's three steps",
		Long: `Take the next of a rotation's three steps: announce new keys, switch to them, and retire the old ones.
It rewrites the files in DIR, which is ./` + keysDir + ` unless given. After each step, copy origin.pem to the origin
nodes and restart them one by one. Access points, tablets and operators' commands follow by themselves.

It refuses until every node, and every access point that is up, has taken the last step.`,
		Args: cobra.MaximumNArgs(1),
	}
	op.add(cmd)
	force := cmd.Flags().Bool("force", false, "don't ask the origin; nodes that end up two steps apart can't reach each other")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		dir := append(args, keysDir)[0]
		alone := flock.New(dir, flock.SetFlag(os.O_RDONLY))
		defer alone.Close()
		if locked, err := alone.TryLock(); !locked {
			return cmp.Or(err, fmt.Errorf("another rotate is at work in %s", dir))
		}
		folder, err := trust.OpenFolder(dir)
		if err != nil {
			return err
		}
		if folder.Unfinished() {
			return finishStep(cmd.OutOrStdout(), dir, folder)
		}
		err = folder.Complete() // A refusal may ask for the nodes' file.
		if err == nil && !*force {
			err = folder.CheckTabletKnown()
		}
		var leases time.Duration
		if err == nil && !*force {
			err = op.call(cmd.Context(), func(client *originapi.Client) error {
				err := checkTaken(cmd.Context(), client, folder.Authority.Bundle)
				if err == nil {
					err = carryRevocations(cmd.Context(), client, folder.Authority)
				}
				if err == nil {
					leases, err = runningLeases(cmd.Context(), client)
				}
				return err
			})
		}
		if err != nil {
			return err
		}
		renewed, err := folder.Advance()
		if err != nil {
			return err
		}
		_, err = io.WriteString(cmd.OutOrStdout(), describeStep(dir, folder.Authority.Bundle.Step(), renewed))
		if err != nil || folder.Authority.Bundle.Step().Stage() != trust.Settled {
			return err
		}
		return outwaitLeases(cmd.Context(), cmd.ErrOrStderr(), leases) // The retired key may have signed some.
	}
	return cmd
}

// carryRevocations gives the keys the origin's list, if the next step retires a key that has signed revocations.
func carryRevocations(ctx context.Context, client *originapi.Client, keys *trust.Authority) error {
	if keys.Bundle.Step().Stage() != trust.Switched {
		return nil
	}
	list, err := client.Revoked(ctx)
	if err != nil {
		return err
	}
	return keys.Carry(&list)
}

// finishStep mends the files of a step that was cut short, and says that it took no other.
func finishStep(out io.Writer, dir string, folder *trust.Folder) error {
	renewed, err := folder.Finish()
	if err != nil {
		return err
	}
	report := fmt.Sprintf("No new step was taken: %s was out of date or damaged, and has been written again.\n", filepath.Join(dir, trust.AuthorityFile))
	step := folder.Authority.Bundle.Step()
	if step == 0 { // There was no step to finish, so nothing that was asked has been done.
		return errors.New(report + "Run roadside keys rotate again to begin the rotation")
	}
	_, err = io.WriteString(out, report+describeStep(dir, step, renewed))
	return err
}

// checkTaken fails unless the cluster has caught up with a folder's keys.
func checkTaken(ctx context.Context, client *originapi.Client, keys *trust.Bundle) error {
	report, err := reportKeys(ctx, client)
	if err != nil {
		return err
	}
	for _, node := range report.Nodes {
		switch {
		case node.Problem != "":
			return fmt.Errorf("%s must be serving first: %s", node.Name, node.Problem)
		case node.Keys == "":
			return fmt.Errorf("%s runs a release that can't rotate keys: upgrade it first", node.Name)
		case node.KeyStep < keys.Step():
			return fmt.Errorf("%s has yet to take the last step: restart it with the new %s first", node.Name, trust.AuthorityFile)
		case node.Keys != keys.KeysID():
			return fmt.Errorf("%s has other keys (%v) than this folder (%v): rotate with the latest copy", node.Name, node.KeyStep, keys.Step())
		}
	}
	for _, holder := range report.Holders {
		if holder.KeyStep > keys.Step() {
			return fmt.Errorf("%s/%s has taken a later step (%v) than this folder (%v), and would be shut out by another: rotate with the latest copy",
				holder.Role, holder.Name, holder.KeyStep, keys.Step())
		}
	}
	if len(report.Behind) > 0 {
		return fmt.Errorf("%d access points are up, and have yet to take the last step: %s. Wait a minute, or upgrade them; "+
			"--force goes on without them", len(report.Behind), someNames(report.Behind))
	}
	return nil
}

func describeStep(dir string, step trust.Step, renewed []string) string {
	last := "Then run roadside keys rotate again."
	if step.Stage() == trust.Settled {
		last = "That ends the rotation."
	}
	rewritten := slices.Concat([]string{trust.RotationFile, trust.AuthorityFile, trust.BundleFile}, renewed)
	return fmt.Sprintf("The keys in %s are now %v. Rewritten: %s.\n"+
		"1. Put %s in the safe, in place of the last copy.\n"+
		"2. Copy %s to each origin node, and restart them one by one.\n"+
		"3. Run roadside credentials renew on the credentials that Prometheus and curl use.\n%s\n",
		dir, step, strings.Join(rewritten, ", "), filepath.Join(dir, trust.RotationFile), filepath.Join(dir, trust.AuthorityFile), last)
}

func renewCommand() *cobra.Command {
	var op operatorFlags
	cmd := &cobra.Command{
		Use:   "renew FILE",
		Short: "Bring a credential up to the origin's keys, after a step of their rotation",
		Long:  "Bring a credential up to the origin's keys, for a program such as Prometheus that does not do so itself.",
		Args:  cobra.ExactArgs(1),
	}
	addOriginFlag(cmd, &op.origins)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		op.credential = args[0]
		client, err := op.client()
		if err != nil {
			return err
		}
		defer client.Close()
		err = client.Greet(cmd.Context())
		if err == nil {
			err = op.keepUp(cmd.Context(), client)
		}
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s has %v\n", args[0], op.bundle.Step())
		}
		return err
	}
	return cmd
}
