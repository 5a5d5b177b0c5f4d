package program

import (
	"fmt"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// A URL is also a good relative path, so a command would write a folder named "s3:" and report success. Every argument and
// flag that is a path is therefore checked here, before the command runs. A command's help says which those are.

var (
	// pathArgument matches the words of a usage line that stand for a path.
	pathArgument = regexp.MustCompile(`^\[?(DIR|FILE|SOURCE|GTFS)\b`)
	// pathWord matches what a flag's help calls its value if that is a path.
	pathWord = regexp.MustCompile(`\b(file|folder|feed)\b|\.(pem|json)\b`)

	// url matches s3://bucket, and user@host:folder and host:/folder, as scp takes them. A drive such as C: has one letter.
	url = regexp.MustCompile(`^\s*([A-Za-z][\w+.-]*:)?([\w+.@-]{2,}:/|[\w.-]+@[^\s/:]+:)`)
	// remote matches s3:bucket and host:9000/bucket, as backup programs take them. timeOfDay is a name's usual reason for a colon.
	remote    = regexp.MustCompile(`^[\w.-]{2,}:[^\s/]+`)
	timeOfDay = regexp.MustCompile(`^[^:]*\d:\d\d(\D|$)`)
)

// checkPaths refuses a path that seems to name a place on another machine.
func checkPaths(cmd *cobra.Command, args []string) (err error) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		for _, path := range pathsIn(f) {
			if isElsewhere(path) {
				err = notLocal("--"+f.Name, path)
			}
		}
	})
	names := argumentNames(cmd)
	for i, arg := range args {
		if len(names) == 0 {
			break
		}
		name := pathArgument.FindStringSubmatch(names[min(i, len(names)-1)])
		if name != nil && isElsewhere(arg) {
			return notLocal(name[1], arg)
		}
	}
	return err
}

// argumentNames gives the words of a usage line between the command and its first flag.
func argumentNames(cmd *cobra.Command) []string {
	usage, _, _ := strings.Cut(cmd.Use, " --")
	return strings.Fields(usage)[1:]
}

// pathsIn gives a flag's values if they are paths. One may come from the environment.
func pathsIn(f *pflag.Flag) []string {
	help, _, _ := strings.Cut(f.Usage, "(default")
	if strings.Contains(help, "`") {
		help, _ = pflag.UnquoteUsage(f)
	}
	if !pathWord.MatchString(help) {
		return nil
	}
	if list, isList := f.Value.(pflag.SliceValue); isList {
		return list.GetSlice()
	}
	return []string{f.Value.String()}
}

// isElsewhere goes by the disk only where a name may be an ordinary one. An earlier release may have made a URL's folders.
func isElsewhere(path string) bool {
	if url.MatchString(path) {
		return true
	}
	first := remote.FindString(path)
	if first == "" || timeOfDay.MatchString(first) {
		return false
	}
	first, _, _ = strings.Cut(path, "/")
	_, err := os.Lstat(first)
	return err != nil
}

// secret matches the password of a URL.
var secret = regexp.MustCompile(`(://[^/:@]*):[^/]*@`)

func notLocal(what, path string) error {
	return fmt.Errorf("%s must be a path on this machine, and %q looks like a URL or a place on another. "+
		"Mount that place and give the mount's path, or use a local one and copy it. If it is a local name, write ./ before it",
		what, secret.ReplaceAllString(path, "$1:xxxxx@"))
}
