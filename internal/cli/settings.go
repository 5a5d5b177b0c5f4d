package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/fleetapi"
	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/model/device"
)

func settingsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "settings", Short: "Show and change what is set centrally for devices", Args: cobra.NoArgs}
	cmd.Long = cmd.Short + "." + settingsHelp()
	asJSON := cmd.Flags().Bool("json", false, "print one JSON array")
	cmd.AddCommand(
		changeSettingsCommand("set NAME=VALUE...", "Set values for all devices, or for a district's access points", readAssignment),
		changeSettingsCommand("unset NAME...", "Go back to the value for all, or else to each device's own flag", func(name string) (fleetapi.Setting, error) {
			return fleetapi.Setting{Name: name}, nil
		}))
	return withFleet(cmd, func(ctx context.Context, client *fleetapi.Client, out io.Writer, _ []string) error {
		return showSettings(ctx, client, out, *asJSON)
	})
}

func settingsHelp() string {
	text := "\n"
	for _, d := range device.Definitions {
		text += fmt.Sprintf("\n  %-15s %s", d.Name, d.Meaning)
	}
	return text + "\n\n\"roadside devices\" shows which devices have taken a change."
}

func readAssignment(text string) (fleetapi.Setting, error) {
	name, value, _ := strings.Cut(text, "=")
	if value == "" {
		return fleetapi.Setting{}, fmt.Errorf("%q has no value: write NAME=VALUE", text)
	}
	return fleetapi.Setting{Name: name, Value: value}, nil
}

func changeSettingsCommand(use, short string, read func(string) (fleetapi.Setting, error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + "." + settingsHelp(), Args: cobra.MinimumNArgs(1)}
	district := cmd.Flags().String("district", "", "only for the access points of the district with this `name`")
	return new(operatorFlags).change(cmd, func(operator *originapi.Client, args []string) error {
		if cmd.Flags().Changed("district") && *district == "" {
			return errors.New("--district is empty: leave it out to change the whole fleet")
		}
		var changes []fleetapi.Setting
		for _, arg := range args {
			change, err := read(arg)
			if err != nil {
				return err
			}
			change.District = *district
			changes = append(changes, change)
		}
		client := fleetapi.NewClient(operator)
		err := client.ChangeSettings(cmd.Context(), changes...)
		if err != nil {
			return err
		}
		return showSettings(cmd.Context(), client, cmd.OutOrStdout(), false)
	})
}

func showSettings(ctx context.Context, client *fleetapi.Client, out io.Writer, asJSON bool) error {
	settings, err := client.Settings(ctx)
	if err != nil {
		return err
	}
	return show(out, asJSON, settings, printSettings)
}

func printSettings(out io.Writer, settings []fleetapi.Setting) error {
	w := newTable(out)
	fmt.Fprintln(w, "SETTING\tVALUE\tDISTRICT")
	for _, s := range settings {
		fmt.Fprintf(w, "%s\t%s\t%s\n", s.Name, s.Value, printable(cmp.Or(s.District, "(all)")))
	}
	return w.Flush()
}
