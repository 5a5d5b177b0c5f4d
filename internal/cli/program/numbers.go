package program

import (
	"errors"
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"velmora.example/roadside.git/internal/base/numeral"
)

// checkedValue refuses some texts before its flag reads them.
type checkedValue struct {
	pflag.Value
	check func(text string) error
}

// Set implements pflag.Value.
func (v checkedValue) Set(text string) error {
	err := v.check(text)
	if err != nil {
		return err
	}
	return v.Value.Set(text)
}

// MayBeThousands has flags whose values may be that large refuse one such as 2.000.
func MayBeThousands(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		f := flags.Lookup(name)
		f.Value = checkedValue{f.Value, numeral.Check}
	}
}

// octal matches the whole numbers that pflag would read as another than a person does, such as 010 as 8.
var octal = regexp.MustCompile(`^[-+]?0+[1-9][0-9]`)

var wholeTypes = regexp.MustCompile(`^u?int\d*$`)

// refuseOctal covers a command and those under it.
func refuseOctal(cmd *cobra.Command) {
	check := func(text string) error {
		if octal.MatchString(text) {
			return errors.New("it may be decimal or octal: write it with no 0 in front")
		}
		return nil
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if wholeTypes.MatchString(f.Value.Type()) {
			f.Value = checkedValue{f.Value, check}
		}
	})
	for _, sub := range cmd.Commands() {
		refuseOctal(sub)
	}
}
