package cut

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// entry is a file that an .ffconcat list plays. Its times are nil where the list gives none.
type entry struct {
	name                        string
	inpoint, outpoint, duration *float64
}

// mostReels bounds a list, each of whose files is opened at every reading.
const mostReels = 10_000

// readList reads a list that is not too large to be one.
func readList(path string) (entries []entry, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	plain := strings.NewReplacer("\r", "\n", "'", "", `\`, "").Replace(string(text)) // No name that ffmpeg takes needs quotes.
	for line := range strings.Lines(plain) {
		fields := append(strings.Fields(line), "", "")
		word, value := fields[0], fields[1]
		switch {
		case word == "" || word == "ffconcat" || strings.HasPrefix(word, "#"):
		case word == "file" && len(entries) == mostReels:
			return nil, fmt.Errorf("%s lists over %d files: join them in parts", path, mostReels)
		case word == "file":
			entries = append(entries, entry{name: value})
		case len(entries) == 0 || !entries[len(entries)-1].set(word, value):
			return nil, fmt.Errorf("%s has a line %.40q, and a list may have only file, inpoint, outpoint and duration", path, strings.TrimSpace(line))
		}
	}
	return entries, nil
}

func (e *entry) set(word, value string) bool {
	field := map[string]**float64{"inpoint": &e.inpoint, "outpoint": &e.outpoint, "duration": &e.duration}[word]
	seconds, err := listedTime(value)
	if field == nil || err != nil {
		return false
	}
	*field = new(seconds.Seconds())
	return true
}

// listedTime reads such as 1:02:03.5, 90 or 200ms.
func listedTime(text string) (time.Duration, error) {
	if strings.Count(text, ":") == 2 {
		text = strings.Replace(text, ":", "h", 1)
	}
	return time.ParseDuration(strings.TrimSuffix(strings.Replace(text, ":", "m", 1), "s") + "s")
}

// exactList is a list's copy, among the working files, that has the durations which ffmpeg would get wrong.
const exactList = "exact.ffconcat"

func writeExactList(dir, list string, reels []reel) error {
	const folder = "reels"
	lines := []string{"ffconcat version 1.0"}
	for _, part := range reels {
		lines = append(lines, "file "+folder+"/"+part.name)
		for word, seconds := range map[string]*float64{"inpoint": part.inpoint, "outpoint": part.outpoint, "duration": part.duration} {
			if seconds != nil {
				lines = append(lines, fmt.Sprintf("%s %f", word, *seconds))
			}
		}
	}
	err := os.Symlink(filepath.Dir(list), filepath.Join(dir, folder))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, exactList), []byte(strings.Join(lines, "\n")+"\n"), 0o600)
}
