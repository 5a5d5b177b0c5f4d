package ap

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"velmora.example/roadside.git/internal/originapi"
	"velmora.example/roadside.git/internal/trust"
)

// enrolPatience lets an access point be switched on a little before its backhaul or the origin.
const enrolPatience = time.Minute

// Enrolment says where an access point's credential is, and how to get it the first time.
type Enrolment struct {
	// Path is the credential's file.
	Path string
	// Origins, BundlePath and Token are used only if that file is missing.
	Origins    []string
	BundlePath string
	Token      trust.Token
}

// Credential loads the credential, after exchanging the token for it if there is none yet.
func (e Enrolment) Credential(ctx context.Context) (*trust.Credential, error) {
	if _, err := os.Stat(e.Path); !errors.Is(err, fs.ErrNotExist) {
		return trust.LoadCredential(e.Path)
	}
	if e.Token == "" || e.BundlePath == "" {
		return nil, fmt.Errorf("there is no credential at %s: the first start needs an enrolment token and the cluster's trust file", e.Path)
	}
	bundle, err := trust.LoadBundle(e.BundlePath)
	if err != nil {
		return nil, err
	}
	// The token works once, so find out first whether what it gives can be kept.
	if err := errors.Join(os.WriteFile(e.Path+".test", bundle.PEM(), 0o600), os.RemoveAll(e.Path+".test")); err != nil {
		return nil, fmt.Errorf("the credential could not be saved: %w", err)
	}
	origin := originapi.New(e.Origins, bundle, originapi.Options{Patience: enrolPatience})
	defer origin.Close()
	credential, err := origin.Enrol(ctx, bundle, e.Token)
	if err != nil {
		return nil, fmt.Errorf("enrolling: %w", err)
	}
	return credential, credential.Save(e.Path)
}
