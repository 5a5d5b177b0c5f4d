package trust

import (
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"velmora.example/roadside.git/internal/base/durable"
)

const blockToken = "ROADSIDE TOKEN"

// Application is an enrolment on the disk, from before it is sent until its credential is saved. The origin
// answers a used token again only for the same key, so without it a lost answer would leave the name with no credential.
type Application struct {
	*Applicant
	Token Token

	credentialPath string
	// inherited is set if the key may have been sent with another token.
	inherited bool
}

func applicationPath(credentialPath string) string { return credentialPath + ".pending" }

// PendingToken gives the token of an enrolment that has not ended, if there is one.
func PendingToken(credentialPath string) Token {
	pending, err := loadApplication(credentialPath)
	if err != nil {
		return ""
	}
	return pending.Token
}

// Apply begins an enrolment for a credential's file, or takes up one that has not ended.
func Apply(credentialPath string, token Token) (*Application, error) {
	a, err := loadApplication(credentialPath)
	if err != nil { // A key that can't be read is of no use, and a new token needs none.
		a = &Application{Token: token}
		a.Applicant, err = NewApplicant()
	}
	if err != nil {
		return nil, err
	}
	a.credentialPath, a.inherited = credentialPath, a.Token.Digest() != token.Digest()
	a.Token = token
	file := slices.Concat(encodeBlock(blockFormat, []byte{formatFirst}), encodeKey(blockKey, a.key), encodeBlock(blockToken, []byte(token)))
	err = durable.WriteFile(applicationPath(credentialPath), file, 0o600)
	if err != nil {
		return nil, fmt.Errorf("a credential could not be saved: %w", err)
	}
	return a, nil
}

func loadApplication(credentialPath string) (*Application, error) {
	return load(applicationPath(credentialPath), "an enrolment", maxFileBytes, func(b blocks) (*Application, error) {
		key, err := privateKey[*ecdsa.PrivateKey](b, blockKey)
		if err != nil {
			return nil, err
		}
		applicant, err := applicantWith(key)
		return &Application{Applicant: applicant, Token: Token(b.last(blockToken))}, err
	})
}

// Granted saves the credential, and ends the application.
func (a *Application) Granted(credential *Credential) error {
	err := credential.Save(a.credentialPath)
	if err == nil {
		a.End()
	}
	return err
}

// Failed ends the application if the origin has refused it, and otherwise keeps it for another attempt.
func (a *Application) Failed(cause error) {
	if errors.Is(cause, ErrRefused) && !a.inherited {
		a.End()
	}
}

// End forgets the application for good: the next for this file would take up its key, though it be another name's.
func (a *Application) End() {
	_ = os.Remove(applicationPath(a.credentialPath)) // One that stays gets the same answer again.
	_ = durable.SyncDir(filepath.Dir(a.credentialPath))
}
