package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
)

func devicesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "devices", Short: "List access points and tablets, with their software and last contact", Args: cobra.NoArgs}
	kind := cmd.Flags().String("kind", "", "only `ap|tablet`")
	state := cmd.Flags().String("state", "", "only those that are `new|heard|quiet`")
	search := cmd.Flags().String("search", "", "only those with this `text` in their name, vehicle, district, group or version")
	group := cmd.Flags().String("group", "", "only the tablets of the group with this `name`")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) error {
		devices, err := client.Devices(ctx, url.Values{"kind": {*kind}, "state": {*state}, "search": {*search}, "group": {*group}})
		if err != nil {
			return err
		}
		return show(out, *asJSON, devices, printDevices)
	})
}

func printDevices(out io.Writer, devices fleetapi.Devices) error {
	w := newTable(out)
	fmt.Fprintln(w, "KIND\tNAME\tDISTRICT OR VEHICLE\tSTATE\tLAST CONTACT\tVERSION\tSETTINGS\tGROUP")
	for _, d := range devices.List {
		contact, settings := d.LastContact.Format(time.RFC3339), "current"
		if d.Behind {
			settings = "behind"
		}
		if d.LastContact.IsZero() {
			contact, settings = "none", "unknown"
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", d.Kind, printable(d.Name), printable(cmp.Or(d.District, d.Vehicle, "-")), d.State,
			contact, printable(cmp.Or(d.Version, "unknown")), settings, printable(cmp.Or(d.Group, "-")))
	}
	fmt.Fprintf(w, "\naccess points: %s\ntablets: %s\n", describeCounts(devices.APs), describeCounts(devices.Tablets))
	return w.Flush()
}

func describeCounts(c fleetapi.DeviceCounts) string {
	return fmt.Sprintf("%d heard (%d behind with the settings), %d quiet, %d new", c.Heard, c.Behind, c.Quiet, c.New)
}
