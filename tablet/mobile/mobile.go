// Package mobile is the tablet for an Android app. It has only types that gomobile can bind.
package mobile

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"velmora.example/roadside.git/internal/api/originapi"
	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/api/wire"
	"velmora.example/roadside.git/internal/base/durable"
	"velmora.example/roadside.git/tablet"
)

// NoAgeLimit is the AgeLimit of a tablet that plays every title.
const NoAgeLimit int32 = -1

const enrolWithin = 30 * time.Second

// Config describes a tablet. Begin with NewConfig. Fields without a comment are as the flags of roadside-tablet.
type Config struct {
	// Folder is the app's own, and must not be backed up. It gets the credential and the spool.
	Folder string
	// Bundle is the text of bundle.pem.
	Bundle  string
	Gateway string
	// Origins and AllowOrigins have commas between their entries.
	Origins, AllowOrigins string
	LicenceServer         string
	Vehicle, Line, Group  string
	// Port is the players', on 127.0.0.1. With 0 it is any free one, and a player's URLs don't outlast a restart.
	Port int32
	// CellularCap is in bytes, and 0 for none.
	CellularCap int64
	Gigabytes   float64
	AgeLimit    int32
	// ScreenWidth and ScreenHeight are in the device's own pixels, or both 0.
	ScreenWidth, ScreenHeight int32

	translations [][]byte
}

// NewConfig gives the defaults. Folder, Bundle and Gateway have none.
func NewConfig() *Config {
	return &Config{Port: 7480, Gigabytes: tablet.DefaultPhysics().TabletGB, AgeLimit: NoAgeLimit}
}

// AddTranslation takes the text of a file with the page's words in another language.
func (c *Config) AddTranslation(text string) { c.translations = append(c.translations, []byte(text)) }

func entries(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }

func (c *Config) credentialFile() string { return filepath.Join(c.Folder, trust.TabletFile) }

// saveBundle gives the bundle's file, beside which the credential is looked for.
func (c *Config) saveBundle() (path string, err error) {
	if c.Folder == "" || c.Bundle == "" {
		return "", errors.New("a tablet needs a Folder and a Bundle")
	}
	path = filepath.Join(c.Folder, trust.BundleFile)
	saved, _ := os.ReadFile(path)  // One that can't be read is written again.
	if string(saved) == c.Bundle { // A full disk must not stop the start.
		return path, nil
	}
	return path, errors.Join(durable.MakeDirUnsynced(c.Folder), durable.WriteFile(path, []byte(c.Bundle), 0o600))
}

// IsEnrolled reports whether the tablet has a credential.
func IsEnrolled(c *Config) bool {
	_, err := os.Stat(c.credentialFile())
	return !errors.Is(err, fs.ErrNotExist)
}

// Enrol exchanges a token for the tablet's credential, over a link that reaches the origin. The key never leaves the
// Folder. It waits for up to 30 s, and after a failure it may be called again with the same token.
func Enrol(c *Config, network Network, link, token string) error {
	path, err := c.saveBundle()
	if err != nil {
		return err
	}
	bundle, err := trust.LoadBundle(path)
	if err != nil {
		return err
	}
	application, err := trust.Apply(c.credentialFile(), trust.Token(strings.TrimSpace(token)))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), enrolWithin)
	defer cancel()
	origin := originapi.New(entries(c.Origins), bundle, originapi.Options{Dial: linkOf(network, link).Dial, Keys: bundle})
	defer origin.Close()
	credential, err := origin.Apply(ctx, bundle, application)
	if err != nil {
		return err
	}
	if credential.Role != trust.RoleTablet {
		application.End()
		return fmt.Errorf("the token is not a tablet's, but that of %s", credential.Subject())
	}
	return application.Granted(credential)
}

func (c *Config) forTablet(network Network) (cfg tablet.Config, err error) {
	_, _, err = net.SplitHostPort(c.Gateway)
	if err != nil {
		return cfg, fmt.Errorf("the Gateway: %w", err)
	}
	path, err := c.saveBundle()
	if err != nil {
		return cfg, err
	}
	cfg = tablet.Config{
		Locator: tablet.Gateway{Address: c.Gateway, Link: linkOf(network, WiFi)}, Physics: tablet.DefaultPhysics(),
		Origins: entries(c.Origins), Cellular: linkOf(network, Cellular), CellularCap: c.CellularCap, LicenceServer: c.LicenceServer,
		Translations: c.translations, Vehicle: c.Vehicle, Line: c.Line, Group: c.Group, AllowOrigins: entries(c.AllowOrigins), Spool: filepath.Join(c.Folder, "spool"),
	}
	cfg.Physics.TabletGB = c.Gigabytes
	cfg.Screen = tablet.Screen{Width: int(c.ScreenWidth), Height: int(c.ScreenHeight)}
	if c.AgeLimit != NoAgeLimit {
		cfg.AgeLimit = new(int(c.AgeLimit))
	}
	cfg.Bundle, err = tablet.LoadBundle(path)
	return cfg, err
}

// Tablet is one that is running.
type Tablet struct {
	address string
	stop    context.CancelFunc
	running *errgroup.Group
}

// Start runs a tablet until it is stopped. Only one at a time may use a Folder.
func Start(c *Config, network Network) (*Tablet, error) {
	cfg, err := c.forTablet(network)
	if err != nil {
		return nil, err
	}
	listener, err := wire.Listen(context.Background(), fmt.Sprint("127.0.0.1:", c.Port))
	if err != nil {
		return nil, err
	}
	return run(cfg, listener)
}

func run(cfg tablet.Config, listener net.Listener) (*Tablet, error) {
	device, err := tablet.New(cfg)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	running, ctx := errgroup.WithContext(ctx)
	running.Go(func() error { return device.Run(ctx) })
	running.Go(func() error { return wire.PlayerLimits().Serve(ctx, listener, nil, device.Handler()) })
	return &Tablet{"http://" + listener.Addr().String(), stop, running}, nil
}

// PageURL gives the address of the passenger's page. It ends in a slash, and the tablet's HTTP API is under it.
func (t *Tablet) PageURL() string { return t.address + "/" }

// TitleURL gives the address at which a player opens a title.
func (t *Tablet) TitleURL(name string) string { return t.address + tablet.TitlePath(name) }

// Await returns once the tablet has stopped, with the cause if it did so by itself. Java keeps the name "wait".
func (t *Tablet) Await() error { return t.running.Wait() }

// Stop returns once the tablet has stopped.
func (t *Tablet) Stop() error {
	t.stop()
	return t.Await()
}
