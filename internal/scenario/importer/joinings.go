package importer

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/table"
)

// "Association" may be followed by any number of words for a failure. So a row is a joining only if it says that the
// client has joined, or if all its words are known to leave that so.

var harmlessWords = []string{
	// What happened.
	`(?:re)?(?:assoc(?:iat(?:e|es|ed|ion))?|connect(?:s|ed|ion)?|join(?:s|ed)?|auth(?:enticat(?:e|ed|ion)|ori[sz](?:e|ed|ation))?)`,
	`roam(?:s|ed|ing)?|start(?:s|ed)?|log(?:ged)?|online|accept(?:ed)?|enter|up|req(?:uest)?|resp(?:onse)?|fail(?:ed)?over`,
	// How it went.
	`ok|success(?:ful(?:ly)?)?|succeeded|established|completed?|done|made|opened|granted|allowed|active|new|initial|fast|normal|good|true|yes`,
	// To whom, and where.
	`it|client|station|sta|user|guest|device|tablet|vehicle|bus|session|access|point|ap|network|radio|link|wi|fi|wlan|wireless`,
	`event|evt|wu|wg|type|info|notice|hostapd|ieee|dot|acct|accounting|radius|wpa|eap|psk|sae|ft|open|system|mac|b?ssid|channel|band|rssi|aid|[gm]hz|g|hz|dbm`,
	`an?|the|of|to|at|from|via|on|in|with|for|by|is|was|has`,
}

var (
	harmlessWord = regexp.MustCompile(`(?i)^(?:` + strings.Join(harmlessWords, "|") + `)+$`)
	// laterState is what a status may say of a session that did begin.
	laterState = regexp.MustCompile(`(?i)^(disconnected|disassociated|closed|ended|stopped|inactive|offline|no failure|none)$`)
	anyWord    = regexp.MustCompile(`\p{Lu}?\p{Ll}+|\p{Lu}+|\pL+`)
	// namesAndDetails matches addresses, labels such as wlan0, the way of roaming, and a name where nothing else can stand.
	namesAndDetails = regexp.MustCompile(`(?i:\b[0-9a-f]{2}(?:[:-][0-9a-f]{2}){5}\b|\pL*\pN[\pL\pN]*|\bnon-FT\b|\bno PMK cache\b|\b(?:(?:to|on|with) )?ssid[ =:]+\S+)` +
		`|(?i:\broam (?:to|from) )` + capitalised + `|(?i:\b(?:to|at|from|via|on|with) (?:AP )?)(?:"[^"]*"|\p{Lu}[\pL\pN-]*)`)
	// doubtingWord matches those that take back even "connected".
	doubtingWord = regexp.MustCompile(`(?i)\b(never|cannot|\pL+n['’]t|almost|nearly|previously|false)\b|[:=] *(no)$`)
)

// unknownWord gives the first word that may keep a text from being a joining, if any. Listed names are out of it.
func unknownWord(text string) string {
	if doubt := doubtingWord.FindStringSubmatch(text); doubt != nil {
		return doubt[1] + doubt[2]
	}
	if slices.ContainsFunc(anyWord.FindAllString(text, -1), joinedWord.MatchString) {
		return ""
	}
	for _, word := range anyWord.FindAllString(namesAndDetails.ReplaceAllString(text, " "), -1) {
		if !harmlessWord.MatchString(word) {
			return word
		}
	}
	return ""
}

// checkJoinings refuses a log that has an unknown word in the event or the status of a row which would begin a stay.
func (j *job) checkJoinings(file string, rows []logRow, events []event, words *labels) error {
	for column, heading := range words.headings {
		if column > 0 && table.HeadingKey(heading) != "status" {
			continue
		}
		checked := map[string]bool{}
		for i, text := range words.columns[column] {
			e, _ := rows[i].entry(events[i])
			if checked[text] || events[i] != joining || e.event != joining || rows[i].failed {
				continue
			}
			checked[text] = true
			word := unknownWord(j.aps.withoutNames(text))
			if word != "" && !laterState.MatchString(text) {
				return fmt.Errorf("%s, %s: %.120q may or may not be a joining, since the word %q is not known: "+
					"write \"joined\", \"left\" or \"failed\" for it, or give it with --place if it is a name", file, lineName(rows[i].line), text, word)
			}
		}
	}
	return nil
}
