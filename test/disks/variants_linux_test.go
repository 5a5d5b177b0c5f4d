package disks

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"velmora.example/roadside.git/internal/keep/blob/blobtest"
	"velmora.example/roadside.git/internal/media/title"
)

// A variant is a way of running a town in which its daemons may keep further kinds of files. A kind is tried in
// the first of its role's variants that has it.
type variant struct {
	name string
	// prepare comes before the daemons start, beforeTablet before the last, settle after that, and stir during each fault. Any may be nil.
	prepare, beforeTablet, settle, stir func(*town)
}

var (
	plain    = variant{name: "plain"}
	rotation = variant{name: "rotation", settle: (*town).stepKeys, stir: (*town).rotateKeys}
	bucket   = variant{name: "bucket", prepare: (*town).useBucket}
	outside  = variant{name: "outside", prepare: (*town).useOutsideEtcd}
	aged     = variant{name: "aged", prepare: (*town).scrubOften, settle: (*town).age, stir: (*town).loseChunks}

	packed    = variant{name: "packed", prepare: (*town).useBucket, settle: (*town).awaitPacks}
	forecast  = variant{name: "forecast", settle: (*town).forecast, stir: (*town).forecast}
	agedBlobs = variant{name: "aged blobs", prepare: (*town).scrubOften, settle: (*town).ageBlobs, stir: (*town).loseBlobs}
	open      = variant{name: "open", prepare: (*town).openCatalogue}
	travelled = variant{name: "travelled", beforeTablet: (*town).placeAFilm, settle: (*town).travel, stir: (*town).clearHistory}
)

func (w *town) do(step func(*town)) {
	if step != nil {
		step(w)
	}
}

func (w *town) useBucket() {
	objects := blobtest.NewMemoryBucket()
	w.objects = objects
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

// awaitPacks gives a first film that can't be found without the bucket's index, and a table in that index.
func (w *town) awaitPacks() {
	const leastPacked = 16
	w.films = append(w.films, "long")
	w.publishOfLength("long", leastPacked)
	hash := title.Sum(chunkOf("long", 0)).String()
	w.await(func() error {
		if slices.ContainsFunc(w.objects.Keys(""), func(key string) bool { return strings.Contains(key, hash) }) {
			return errors.New("the film is still loose")
		}
		return readAt("voter1")(w, "long")
	})
	w.restart(w.daemons["voter1"])
	w.awaitKinds("voter1", "bucket-index/*.sst")
}

func (w *town) openCatalogue() { w.voterFlags = []string{"--open-catalogue"} }

// placeAFilm puts one in the first list of what to stock, which a tablet follows for ten minutes.
func (w *town) placeAFilm() {
	w.change()
	w.await(w.checkPlaced)
	w.await(func() error { return passSite(w, w.films[0]) })
}

func (w *town) travel() {
	w.clearHistory()
	w.awaitKinds("tablet", "stock/*-*.stock", "bookmarks.id")
}

func (w *town) clearHistory() {
	_, _, err := w.daemons["tablet"].ask(http.MethodDelete, "/bookmarks", "")
	if !errors.Is(err, errRefused) {
		require.NoError(w, err)
	}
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
