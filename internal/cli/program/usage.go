package program

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// signedFlags are the only numbers that mean anything below 0.
var signedFlags = []string{"lon", "lat"}

// checkNumbers refuses the values that pflag parses and no count, rate or time can have.
func checkNumbers(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(f *pflag.Flag) {
		if !slices.Contains([]string{"int", "int32", "int64", "float64", "duration"}, f.Value.Type()) {
			return
		}
		text := f.Value.String()
		number, _ := strconv.ParseFloat(text, 64) // 0 for a duration
		if math.IsNaN(number) || math.IsInf(number, 0) {
			err = fmt.Errorf("--%s must be a finite number, not %s", f.Name, text)
		} else if strings.HasPrefix(text, "-") && !slices.Contains(signedFlags, f.Name) {
			err = fmt.Errorf("--%s can't be below 0, and is %s", f.Name, text)
		}
	})
	return err
}

// explainArgs has a command, and those under it, show their usage when given the wrong arguments.
func explainArgs(cmd *cobra.Command) {
	if check := cmd.Args; check != nil {
		cmd.Args = func(cmd *cobra.Command, args []string) error {
			if err := check(cmd, args); err != nil {
				return fmt.Errorf("%w; usage: %s", err, cmd.UseLine())
			}
			return nil
		}
	}
	for _, sub := range cmd.Commands() {
		explainArgs(sub)
	}
}

// refuseUnknown has a command that only groups others fail for a word that names none. Cobra would print its help, and exit 0.
func refuseUnknown(cmd *cobra.Command) {
	if !cmd.Runnable() {
		cmd.RunE = helpOnly
	}
	for _, sub := range cmd.Commands() {
		refuseUnknown(sub)
	}
}

func helpOnly(cmd *cobra.Command, args []string) error {
	if len(args) > 0 {
		return fmt.Errorf("unknown command %q for %q: --help lists its commands", args[0], cmd.CommandPath())
	}
	return cmd.Help()
}

// helpCommand is as cobra's, but fails for an unknown topic.
func helpCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "help [command]",
		Short: "Help about any command",
		RunE: func(cmd *cobra.Command, args []string) error {
			topic, rest, err := cmd.Root().Find(args)
			if err != nil {
				return err
			}
			topic.InitDefaultHelpFlag()
			return helpOnly(topic, rest)
		},
	}
}
