package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/base/durable"
)

// issueOnce saves an operator's credential at path, unless the register has its name. The origin keeps one credential
// on record for a name, so a second would work only until the next rotation.
func issueOnce(authority *trust.Authority, register, name, path string) (*trust.Credential, error) {
	issued, err := os.ReadFile(register)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	credential, err := authority.Issue(trust.RoleOperator, name)
	if err != nil {
		return nil, err
	}
	if slices.Contains(strings.Split(string(issued), "\n"), name) || trust.IssuedByInit(credential.Subject()) {
		return nil, fmt.Errorf("%s has been issued before, and only one credential of a name follows a rotation: take another name", credential.Subject())
	}
	err = credential.Save(path)
	if err != nil {
		return nil, err
	}
	err = durable.WriteFile(register, fmt.Appendln(issued, name), 0o600)
	if err != nil { // A rescue must work with keys that are read-only.
		slog.Warn("can't note that this name is taken, so don't issue it again", "error", err)
	}
	return credential, nil
}
