package cli

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
)

func credentialsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "credentials", Short: "Give out and revoke credentials"}
	cmd.AddCommand(tokenCommand(), tokensCommand(), enrolCommand(), renewCommand(), revokeCommand(), vouchCommand(), issueCommand())
	return cmd
}

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token ROLE NAME",
		Short: "Print a one-time enrolment token for an ap, tablet, operator, monitor or publisher",
		Long:  "Print a one-time enrolment token, good for 30 days. ROLE is ap, tablet, operator, monitor or publisher.",
		Args:  cobra.ExactArgs(2),
	}
	replace := addReplaceFlag(cmd)
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, args []string) error {
		tokens, err := client.RequestTokens(cmd.Context(), originapi.TokenRequest{Role: trust.Role(args[0]), Names: args[1:], Replace: *replace})
		for _, token := range tokens {
			fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	})
}

func addReplaceFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("replace", false, "void the unused tokens that were printed earlier for the same name")
}

func enrolCommand() *cobra.Command {
	var origins []string
	cmd := &cobra.Command{Use: "enrol TOKEN FILE", Short: "Exchange a token for a credential, and write it to FILE", Args: cobra.ExactArgs(2)}
	addOriginFlag(cmd, &origins)
	bundleFile := cmd.Flags().String("bundle", filepath.Join(keysDir, trust.BundleFile), "the cluster's public bundle `file`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		bundle, err := trust.LoadBundle(*bundleFile)
		if err != nil {
			return err
		}
		return saveCredential(cmd, args[1], func() (*trust.Credential, error) {
			application, err := trust.Apply(args[1], trust.Token(args[0]))
			if err != nil {
				return nil, err
			}
			credential, err := originapi.New(origins, bundle, originapi.Options{Patience: operatorPatience, Keys: bundle}).Apply(cmd.Context(), bundle, application)
			if err != nil {
				return nil, err
			}
			return credential, application.Granted(credential)
		})
	}
	return cmd
}

func issueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue NAME FILE",
		Short: "Make an operator's credential from the origin's keys",
		Long: "Make an operator's credential from the origin's keys, for when every other is lost or revoked.\n" +
			"NAME must be one that was never enrolled, issued or revoked.",
		Args: cobra.ExactArgs(2),
	}
	keys := cmd.Flags().String("keys", filepath.Join(keysDir, trust.AuthorityFile), "the origin's key `file`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		authority, err := trust.LoadAuthority(*keys)
		if err != nil {
			return err
		}
		return saveCredential(cmd, args[1], func() (*trust.Credential, error) {
			return issueOnce(authority, *keys+".issued", args[0], args[1])
		})
	}
	return cmd
}

// saveCredential has a credential written to a path, unless a file is there.
func saveCredential(cmd *cobra.Command, path string, write func() (*trust.Credential, error)) error {
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%s exists already", path)
	}
	credential, err := write()
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "wrote the credential of %s to %s\n", credential.Subject(), path)
	return err
}

func revokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke ROLE NAME",
		Short: "End every credential and token of an ap, tablet, operator, monitor or publisher",
		Long: "End every credential and token of a name. Enrolling with a new token brings the name back.\n" +
			"The command ends when every access point that is up has saved the revocation, and names the others.\n" +
			"A name that the origin has no record of is barred too, but the exit status is 1, since it may be mistyped.",
		Args: cobra.ExactArgs(2),
	}
	unrecorded := cmd.Flags().Bool("unrecorded", false, "the name is right, though the origin may have no record of it, as after a restore")
	return new(operatorFlags).change(cmd, func(client *originapi.Client, args []string) error {
		known, err := client.RevokeKnown(cmd.Context(), originapi.Subject{Role: trust.Role(args[0]), Name: args[1]})
		if err != nil {
			return err
		}
		if !known && !*unrecorded {
			return fmt.Errorf("the origin knows of no credential or token of %s/%s: check the role, the spelling and the capitals. "+
				"That name is barred all the same, and --unrecorded says that it is right", args[0], args[1])
		}
		return confirm(cmd.Context(), client, cmd.OutOrStdout(), fmt.Sprintf("revoked %s/%s\n", args[0], args[1]), "may let it in")
	})
}

func vouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Let a restored origin renew the credentials in its backup",
		Long: "An origin that is restored from before a forced rotation can't learn what was revoked since the backup. So it renews\n" +
			"no certificate of the retired keys, and roadside status says so. Repeat those revocations first: this lets in all the others.",
		Args: cobra.NoArgs,
	}
	return new(operatorFlags).operate(cmd, func(client *originapi.Client, _ []string) error {
		answer, err := client.Vouch(cmd.Context())
		switch {
		case err != nil:
			return err
		case answer.WasAwaited:
			fmt.Fprintln(cmd.OutOrStdout(), "the credentials on record are renewed from now on, and devices ask again in about a minute")
		default:
			fmt.Fprintln(cmd.OutOrStdout(), "the origin was not waiting for that")
		}
		return nil
	})
}
