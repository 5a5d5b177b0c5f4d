package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
)

func apsCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{Use: "aps", Short: "List, add, retire and revoke access points", Args: cobra.NoArgs}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON array")
	cmd.AddCommand(apsAddCommand(), apsTokensCommand(),
		apsRetireCommand(), apsRevokeCommand())
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) error {
		aps, err := client.APs(ctx)
		if err != nil {
			return err
		}
		return show(out, asJSON, aps, printAPs)
	})
}

func printAPs(out io.Writer, aps []fleetapi.AP) error {
	w := newTable(out)
	fmt.Fprintln(w, "NAME\tDISTRICT\tHEALTH\tPLACEMENT\tTO FILL\tTABLETS\tRADIO\tBACKHAUL\tLATE\tRADIO FAULT\tVERSION\tUPLINK\tDISK")
	for _, ap := range aps {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%.0f%%\t%.0f%%\t%.1f%%\t%s\t%s\t%s\t%s\n", ap.Name, printable(ap.District), healthOf(&ap), ap.Placement,
			byteSize(ap.MissingBytes), ap.Load.Tablets, 100*ap.Load.Radio, 100*ap.Load.Backhaul, 100*ap.Load.LateShare,
			cmp.Or(ap.RadioFault, "none"), cmp.Or(ap.Version, "unknown"), uplinkOf(&ap), diskOf(&ap))
	}
	return w.Flush()
}

func healthOf(ap *fleetapi.AP) string {
	if ap.Revoked && ap.Health != fleetapi.HealthRetired {
		return "revoked"
	}
	return string(ap.Health)
}

func uplinkOf(ap *fleetapi.AP) string {
	uplink := "unknown"
	if ap.UplinkMbps > 0 {
		uplink = fmt.Sprintf("%.1f Mbps", ap.UplinkMbps)
	}
	if ap.NeighbourFault != "" {
		uplink += " (" + string(ap.NeighbourFault) + ")"
	}
	return uplink
}

func diskOf(ap *fleetapi.AP) string {
	switch {
	case ap.DiskDisagrees:
		return fmt.Sprintf("%g GB (registered %g, its own %g)", ap.DiskGB, ap.StorageGB, ap.OwnStorageGB)
	case ap.OwnStorageGB > 0:
		return fmt.Sprintf("%g GB", ap.DiskGB)
	}
	return "unknown"
}

func apsRetireCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "retire NAME...", Short: "Move access points' copies elsewhere; they serve until that is done", Args: cobra.MinimumNArgs(1)}
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, _ io.Writer, names []string) error {
		return client.Retire(ctx, names)
	})
}

func apsRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NAME...", Short: "End access points' credentials at once; their copies are repaired", Args: cobra.MinimumNArgs(1)}
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, names []string) error {
		err := fleetapi.NewClient(client).Revoke(cmd.Context(), names)
		if err != nil {
			return err
		}
		return confirm(cmd.Context(), client, cmd.OutOrStdout(), "", "may trust them")
	})
}
