package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/cli"
)

var (
	// code is a line of an indented block, or a span.
	code = regexp.MustCompile("(?m)^(?:    |ExecStart=).*$|`[^`\n]+`")
	// commandEnd is what ends one command of a line, or begins a comment.
	commandEnd = regexp.MustCompile(` [|#>] | && |; |\$\(|\)`)
	longFlag   = regexp.MustCompile(`^\[?--([a-z][a-z0-9-]*)`)
)

// pageCommands has the command that a page means by a flag alone. On the other pages it may be any command's.
var pageCommands = map[string][]string{
	"access-point.md": {"ap"}, "neighbours.md": {"ap"},
	"import.md": {"import", "report"}, "simulation.md": {"sim", "floor", "compare"},
}

// foreignFlags are those of other programs that the pages name alone.
var foreignFlags = []string{"network-timeout"} // mpv's

func flagsOf(cmd *cobra.Command, withSubcommands bool) (names []string) {
	cmd.InitDefaultHelpFlag()
	for _, flags := range []*pflag.FlagSet{cmd.LocalFlags(), cmd.InheritedFlags()} {
		flags.VisitAll(func(f *pflag.Flag) { names = append(names, f.Name) })
	}
	for _, sub := range cmd.Commands() {
		if withSubcommands {
			names = append(names, flagsOf(sub, true)...)
		}
	}
	return names
}

// fromProgram gives the words from roadside's subcommand on, if they name one of its programs.
func fromProgram(words []string) []string {
	at := slices.IndexFunc(words, func(word string) bool {
		return slices.Contains([]string{"roadside", "roadside-ap", "roadside-tablet"}, filepath.Base(word))
	})
	if at < 0 {
		return words
	}
	return slices.Concat(strings.Split(filepath.Base(words[at]), "-")[1:], words[at+1:])
}

// allowedFlags gives the flags that a piece of a page may name, or false if it is another program's.
func allowedFlags(root *cobra.Command, page string, words []string) (names []string, ours bool) {
	if longFlag.MatchString(words[0]) {
		if pageCommands[page] == nil {
			return append(flagsOf(root, true), foreignFlags...), true
		}
		for _, name := range pageCommands[page] {
			cmd, _, _ := root.Find([]string{name})
			names = append(names, flagsOf(cmd, false)...)
		}
		return names, true
	}
	cmd, _, _ := root.Find(words[:slices.IndexFunc(append(words, "-"), func(word string) bool { return word[0] == '-' })])
	return flagsOf(cmd, false), cmd != root
}

func TestEveryFlagInTheManualIsOneOfItsCommand(t *testing.T) {
	t.Parallel()
	pages, root, checked := []string{"../../README.md"}, cli.Root(), 0
	for _, pattern := range []string{"../../docs/*.md", "../../docs/*/*.md", "../../deploy/*.service"} {
		found, err := filepath.Glob(pattern)
		require.NoError(t, err)
		pages = append(pages, found...)
	}
	for _, page := range pages {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, piece := range code.FindAllString(strings.ReplaceAll(string(text), "\\\n", " "), -1) {
			for _, command := range commandEnd.Split(strings.Trim(piece, "`"), -1) {
				words := fromProgram(strings.Fields(command))
				if len(words) == 0 {
					continue
				}
				allowed, ours := allowedFlags(root, strings.TrimPrefix(page, "../../docs/"), words)
				for _, word := range words {
					if flag := longFlag.FindStringSubmatch(word); flag != nil && ours {
						checked++
						assert.True(t, slices.Contains(allowed, flag[1]), "%s names --%s in %q", page, flag[1], command)
					}
				}
			}
		}
	}
	require.Greater(t, checked, 300, "the pages are no longer read as they were")
}
