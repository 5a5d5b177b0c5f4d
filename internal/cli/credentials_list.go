package cli

import (
	"encoding/csv"
	"errors"
	"regexp"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/table"
)

func tokensCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "tokens ROLE [NAME...]",
		Short:   "Print one-time enrolment tokens for many names, as CSV",
		Long:    "Print a one-time enrolment token for each name, as CSV. If any name is wrong, none is made.\nTokens that were printed earlier stay good until their name enrols.",
		Example: "  roadside credentials tokens tablet --list tablets.csv > tokens.csv",
		Args:    cobra.MinimumNArgs(1),
	}
	list := cmd.Flags().String("list", "", "a CSV `file` with further names, in a column headed name or as the role")
	replace := addReplaceFlag(cmd)
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, args []string) error {
		role, names := args[0], args[1:]
		if *list != "" {
			listed, err := readNames(*list, role)
			if err != nil {
				return err
			}
			names = append(names, listed...)
		}
		if len(names) == 0 {
			return errors.New("there are no names: give them after the role, or in a --list")
		}
		tokens, err := client.RequestTokens(cmd.Context(), originapi.TokenRequest{Role: trust.Role(role), Names: names, Replace: *replace})
		if err != nil {
			return err
		}
		rows := [][]string{{role, "token"}}
		for i, token := range tokens {
			rows = append(rows, []string{asText(names[i]), string(token)})
		}
		return csv.NewWriter(cmd.OutOrStdout()).WriteAll(rows)
	})
}

// totalsRow matches what a spreadsheet puts under a list.
var totalsRow = regexp.MustCompile(`(?i)^((grand |sub-?)?totals?|sum|count)(:.*|[ (]+\d+\)?)?$`)

func readNames(path, role string) (names []string, err error) {
	lines := map[string]int{}
	err = table.ReadFile(path, table.Columns("name|"+role), func(row *table.Row) {
		name := row.Text(0)
		switch {
		case trust.CheckName(name) != nil:
			row.Fail(0, "must be 1 to 128 bytes of text without control characters")
		case startsFormula(name):
			row.Fail(0, "would be a formula in a spreadsheet of the tokens")
		case totalsRow.MatchString(name):
			row.Fail(0, "looks like a row of totals: delete it or, if it is a name, give it after the role")
		case lines[name] != 0:
			row.Fail(0, "is also on line %d", lines[name])
		}
		names, lines[name] = append(names, name), row.Line()
	})
	return names, err
}
