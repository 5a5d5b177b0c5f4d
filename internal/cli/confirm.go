package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize/english"

	"velmora.example/roadside.git/internal/api/originapi"
)

// confirm prints what a command has done once the access points that are up have saved it. It names the others, and what they may do meanwhile.
func confirm(ctx context.Context, client *originapi.Client, out io.Writer, done, risk string) error {
	unconfirmed, err := client.Unconfirmed(ctx)
	fmt.Fprint(out, done)
	if len(unconfirmed) > 0 {
		fmt.Fprintf(out, "not confirmed by %s, which %s until they have saved it: %s\n",
			english.Plural(len(unconfirmed), "access point", ""), risk, strings.Join(unconfirmed, ", "))
	}
	return err
}
