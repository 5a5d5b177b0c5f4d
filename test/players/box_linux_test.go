package players_test

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/base/browsertest"
	"velmora.example/roadside.git/internal/lab/cluster"
	"velmora.example/roadside.git/internal/publish"
	"velmora.example/roadside.git/internal/scenario/citygen"
)

// A box is the shipped program, with a port for its operator and one for phones.
type box struct {
	t             *testing.T
	dir           string
	flags         []string
	key           *ecdsa.PrivateKey
	plain, secure string
	process       *exec.Cmd
}

func (b *box) path(name string) string { return filepath.Join(b.dir, name) }

// startBox gives one whose origin has a film for adults and one for children.
func startBox(t *testing.T) *box {
	b := &box{t: t, dir: t.TempDir(), plain: "127.0.0.1:0", secure: "127.0.0.1:0"}
	out, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", b.path("tablet"), "../../cmd/roadside-tablet").CombinedOutput()
	require.NoError(t, err, "%s", out)
	town, film := citygen.Town(), makeFilmInTwoLanguages(t)
	town.APs, town.Titles, town.Chunks = 4, 1, 2
	city, _, err := citygen.Generate(town)
	require.NoError(t, err)
	c, err := cluster.Start(t.Context(), cluster.Config{Dir: b.path("cluster"), City: city, Origins: 1})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	for name, age := range map[string]int{"Night Train": 16, "Paper Boats": 0} {
		p, err := publish.ReadHLS(t.Context(), name, film, nil)
		require.NoError(t, err)
		p.Manifest.Details.Age = &age
		_, err = publish.Send(t.Context(), c.Operator, p, 1, nil)
		require.NoError(t, err)
	}
	noSite := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(noSite.Close)
	b.flags = []string{
		"--bundle", b.path("cluster/keys/bundle.pem"), "--spool", b.path("spool"), "--origin", c.OriginAddresses()[0],
		"--gateway", noSite.Listener.Addr().String(), "--certificate", b.path("chain.pem"), "--key", b.path("key.pem"),
	}
	b.key, err = ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	der, err := x509.MarshalPKCS8PrivateKey(b.key)
	require.NoError(t, err)
	b.writePEM("key.pem", "PRIVATE KEY", der)
	b.certify(1)
	b.start()
	return b
}

func (b *box) writePEM(name, kind string, der []byte) {
	require.NoError(b.t, os.WriteFile(b.path(name), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600))
}

func (b *box) certify(serial int64) {
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, b.key.Public(), b.key)
	require.NoError(b.t, err)
	b.writePEM("chain.pem", "CERTIFICATE", der)
}

// serial gives that of the certificate which a new connection is shown.
func (b *box) serial() int64 {
	conn, err := (&tls.Dialer{Config: &tls.Config{InsecureSkipVerify: true}}).DialContext(b.t.Context(), "tcp", b.secure)
	require.NoError(b.t, err)
	defer conn.Close()
	return conn.(*tls.Conn).ConnectionState().PeerCertificates[0].SerialNumber.Int64()
}

func (b *box) start() {
	process := exec.CommandContext(b.t.Context(), b.path("tablet"), append(b.flags, "--listen", b.plain, "--https", b.secure)...)
	process.Stderr, process.SysProcAttr = b.t.Output(), &syscall.SysProcAttr{Setpgid: true}
	out, err := process.StdoutPipe()
	require.NoError(b.t, err)
	require.NoError(b.t, process.Start())
	b.t.Cleanup(func() {
		_ = syscall.Kill(-process.Process.Pid, syscall.SIGKILL) // with its ports' keepers
		_ = process.Wait()
	})
	b.process = process
	lines := bufio.NewReader(out)
	for _, address := range []*string{&b.plain, &b.plain, &b.secure} {
		line, err := lines.ReadString('\n')
		require.NoError(b.t, err)
		*address = regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(line)
	}
}

// asOperator gives the body of an answer that must be a success.
func (b *box) asOperator(method, path string) string {
	request, err := http.NewRequestWithContext(b.t.Context(), method, "http://"+b.plain+path, nil)
	require.NoError(b.t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	require.Equal(b.t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

// A phone is a browser of its own, which trusts the box's key.
type phone struct{ *browsertest.Browser }

func (b *box) phone() phone {
	public, err := x509.MarshalPKIXPublicKey(b.key.Public())
	require.NoError(b.t, err)
	pin := sha256.Sum256(public)
	p := phone{browsertest.StartFor(b.t, 10*time.Minute, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(pin[:])))}
	p.AsTablet()
	p.Do(chromedp.Navigate("https://" + b.secure))
	return p
}

func (p phone) run(script string) { browsertest.Eval[bool](p.Browser, "{"+script+"}; true") }

func (p phone) status(method, path string) int {
	return browsertest.Eval[int](p.Browser, fmt.Sprintf(`fetch(%q, {method: %q}).then((answer) => answer.status)`, path, method))
}

func (p phone) read(path string) string {
	return browsertest.Eval[string](p.Browser, fmt.Sprintf(`fetch(%q).then((answer) => answer.text())`, path))
}

func (p phone) shows(part, names string) {
	p.WaitFor(fmt.Sprintf(`[...document.querySelectorAll("%s .card b")].map((b) => b.textContent).sort().join() === %q`, part, names))
}

// playsFrom moves the film to a place, and waits until it goes on there.
func (p phone) playsFrom(seconds int) {
	p.run(fmt.Sprint(`document.querySelector("video").currentTime = `, seconds))
	p.WaitFor(fmt.Sprintf(`document.querySelector("video").currentTime > %d.5`, seconds))
}

func (p phone) watch(name string) (playlist string) {
	p.run(fmt.Sprintf(`location.hash = new URLSearchParams({play: %q})`, name))
	p.WaitFor(`document.querySelector("video").currentTime > 0`)
	return browsertest.Eval[string](p.Browser, `performance.getEntriesByType("resource").findLast((r) => /views.*m3u8/.test(r.name)).name`)
}

func TestTwoBrowsersOnOneBoxSeeNothingOfEachOtherThroughARestart(t *testing.T) {
	b := startBox(t)
	adult, child := b.phone(), b.phone()
	child.shows("#all", "Night Train,Paper Boats")
	child.WaitFor(`!seat.hidden`)
	child.run(`age.value = 7; age.dispatchEvent(new Event("change"))`)
	child.shows("#all", "Paper Boats")
	child.Screenshot("box-child")
	views := map[phone]string{adult: adult.watch("Night Train"), child: child.watch("Paper Boats")}
	adult.run(`choose.click(); document.querySelectorAll("#sounds input")[1].click(); done.click()`)

	b.certify(2)
	for b.serial() != 2 {
		time.Sleep(100 * time.Millisecond)
	}
	adult.playsFrom(10)
	require.NoError(t, b.process.Process.Kill())
	_, _ = b.process.Process.Wait()
	b.start()

	for p, other := range map[phone]phone{adult: child, child: adult} {
		p.playsFrom(60)
		require.Equal(t, http.StatusOK, p.status(http.MethodGet, views[p]))
		require.Equal(t, http.StatusGone, p.status(http.MethodGet, views[other]))
		for path, method := range map[string]string{"route": http.MethodPut, "metrics": http.MethodGet, "seats": http.MethodDelete} {
			require.Equal(t, http.StatusForbidden, p.status(method, path))
		}
		require.True(t, browsertest.Eval[bool](p.Browser, `isSecureContext && "requestMediaKeySystemAccess" in navigator && document.cookie === ""`))
		p.run(`back.click()`)
	}
	adult.shows("#unfinished", "Night Train")
	child.shows("#unfinished", "Paper Boats")
	require.Contains(t, adult.read("languages"), "pt/")
	require.NotContains(t, child.read("languages"), "pt/")
	require.Contains(t, adult.read("titles"), "Night Train")
	require.NotContains(t, child.read("titles"), "Night Train")
	require.JSONEq(t, `[]`, b.asOperator(http.MethodGet, "/bookmarks"))
	require.Contains(t, b.asOperator(http.MethodGet, "/metrics"), "roadside_tablet_seats 2\n")

	child.Tap("#depart")
	child.shows("#unfinished", "")
	child.shows("#all", "Night Train,Paper Boats")
	require.Contains(t, adult.read("bookmarks"), "Night Train")
	b.asOperator(http.MethodDelete, "/seats")
	adult.shows("#unfinished", "")
	left, err := os.ReadDir(b.path("spool/seats"))
	require.NoError(t, err)
	require.Empty(t, left)
}
