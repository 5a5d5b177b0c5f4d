package disks

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"velmora.example/roadside.git/internal/keep/blob/blobtest"
)

// A variant is a way of running a town in which its daemons may keep further kinds of files. Only those are tried in it.
type variant struct {
	name string
	// prepare comes before the daemons start, settle after that, and stir during each fault. Any may be nil.
	prepare, settle, stir func(*town)
}

var (
	plain    = variant{name: "plain"}
	rotation = variant{name: "rotation", settle: (*town).stepKeys, stir: (*town).rotateKeys}
	bucket   = variant{name: "bucket", prepare: (*town).useBucket}
	outside  = variant{name: "outside", prepare: (*town).useOutsideEtcd}
	aged     = variant{name: "aged", prepare: (*town).scrubOften, settle: (*town).age, stir: (*town).loseChunks}
)

func (w *town) do(step func(*town)) {
	if step != nil {
		step(w)
	}
}

func (w *town) useBucket() {
	objects := blobtest.NewMemoryBucket()
	door := objects.Door(w)
	door.Hook(func(r *http.Request) int {
		if r.Method == http.MethodPut { // A sweep would take an undated upload for an abandoned one.
			objects.SetWritten(strings.TrimPrefix(r.URL.Path, "/"+blobtest.Bucket+"/"), time.Now())
		}
		return 0
	})
	w.env = []string{"AWS_ACCESS_KEY_ID=" + door.Config.AccessKey, "AWS_SECRET_ACCESS_KEY=" + door.Config.SecretKey}
	w.voterFlags = []string{"--s3", door.Config.URL, "--s3-region", door.Config.Region}
}

func (w *town) useOutsideEtcd() {
	address := url.URL{Scheme: "http", Host: w.newAddress()}
	config := embed.NewConfig()
	config.Dir, config.ZapLoggerBuilder = w.TempDir(), embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenPeerUrls, config.ListenClientUrls = nil, []url.URL{address}
	config.EnableGRPCGateway, config.UnsafeNoFsync = false, true
	server, err := embed.StartEtcd(config)
	require.NoError(w, err)
	w.Cleanup(server.Close)
	w.voterFlags = []string{"--etcd", address.String()}
}

// rotateKeys shuts out a device that follows only the first step.
func (w *town) rotateKeys() {
	for range 3 {
		w.stepKeys()
	}
}

func (w *town) stepKeys() {
	w.await(func() error { // It is refused until the sites have taken the last step.
		said, err := w.command(w.Context(), "keys", "rotate").CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, said)
		}
		return nil
	})
	w.loadBundle()
	for _, d := range w.daemons {
		if d.args[0] == "origin" {
			d.kill()
			w.start(d)
			w.await(d.ready)
		}
	}
}
