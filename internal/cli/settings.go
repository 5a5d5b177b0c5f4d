package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/url"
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
		changeSettingsCommand("set NAME=VALUE...", "Set values for all devices, a district's access points or a group's tablets", readAssignment),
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
	group := cmd.Flags().String("group", "", "only for the tablets that are started with --group `name`")
	cmd.MarkFlagsMutuallyExclusive("district", "group")
	return new(operatorFlags).change(cmd, func(operator *originapi.Client, args []string) error {
		for flag, name := range map[string]string{"district": *district, "group": *group} {
			if cmd.Flags().Changed(flag) && name == "" {
				return fmt.Errorf("--%s is empty: leave it out to change the whole fleet", flag)
			}
		}
		var changes []fleetapi.Setting
		for _, arg := range args {
			change, err := read(arg)
			if err != nil {
				return err
			}
			change.District, err = receiversOf(change.Name, *district, *group)
			if err != nil {
				return err
			}
			changes = append(changes, change)
		}
		client := fleetapi.NewClient(operator)
		err := client.ChangeSettings(cmd.Context(), changes...)
		if err != nil {
			return err
		}
		err = showSettings(cmd.Context(), client, cmd.OutOrStdout(), false)
		if err != nil || *group == "" {
			return err
		}
		return showGroupSize(cmd.Context(), client, cmd.OutOrStdout(), *group)
	})
}

// receiversOf gives the district or the group, whichever the setting can have.
func receiversOf(setting, district, group string) (string, error) {
	definition, err := device.Define(setting)
	switch {
	case err != nil:
		return "", err
	case definition.OfTablets && district != "":
		return "", fmt.Errorf("%s is a setting of tablets, which belong to no district: use --group", setting)
	case !definition.OfTablets && group != "":
		return "", fmt.Errorf("%s is a setting of access points, which belong to no group: use --district", setting)
	}
	return cmp.Or(district, group), nil
}

// showGroupSize shows a mistyped name. An empty group is no error, since its limits should be set before its tablets start.
func showGroupSize(ctx context.Context, client *fleetapi.Client, out io.Writer, group string) error {
	members, err := client.Devices(ctx, url.Values{"group": {group}, "limit": {"1"}})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "\ntablets that have checked in with --group %s: %d\n", group, members.Matches)
	return err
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
	fmt.Fprintln(w, "SETTING\tVALUE\tDISTRICT OR GROUP")
	for _, s := range settings {
		fmt.Fprintf(w, "%s\t%s\t%s\n", s.Name, s.Value, printable(cmp.Or(s.District, "(all)")))
	}
	return w.Flush()
}
