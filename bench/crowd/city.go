package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"velmora.example/roadside.git/internal/base/pause"
)

const (
	voters, sites = 3, 8
	// The film that all watch has one small chunk, so that links play no part.
	film, chunkBytes = "film", 20_000
)

// city is three voters on one core, and some access points, as processes. They end with this one.
type city struct {
	roadside, dir, core string
	port                int
	origins             []string
	voters              [voters]*exec.Cmd
}

// doomed names a title that has been withdrawn, for each overload to purge.
func doomed(number int) string { return fmt.Sprint("doomed", number) }

func (c *city) address(offset int) string { return fmt.Sprint("127.0.0.1:", c.port+offset) }

func (c *city) build(ctx context.Context, overloads int) {
	for node := range voters {
		c.origins = append(c.origins, c.address(node))
	}
	c.run(ctx, "init")
	for node := range voters {
		c.startVoter(ctx, node)
	}
	c.run(ctx, "nodes", "--wait")
	check(c.publish(ctx, film))
	for number := range overloads {
		check(c.publish(ctx, doomed(number)))
		c.run(ctx, "withdraw", doomed(number))
	}
	for site := range sites {
		name := fmt.Sprint("site", site)
		token := c.run(ctx, "aps", "add", name, "--lon", fmt.Sprint(0.01*float64(site+1)), "--lat", "41", "--storage-gb", "1")
		c.start(ctx, name, c.roadside+"-ap", "--dir", name, "--storage-gb", "1", "--origin", strings.Join(c.origins, ","),
			"--trust", "keys/bundle.pem", "--token", strings.TrimSpace(token), "--listen", c.address(voters+site))
	}
	c.run(ctx, "status", "--wait")
}

func (c *city) starve(ctx context.Context, loops int) {
	for range loops {
		c.start(ctx, "loops", "taskset", "-c", c.core, "sh", "-c", "while :; do :; done")
	}
}

func (c *city) publish(ctx context.Context, name string) error {
	const playlist = "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXTINF:4,\n0.bin\n#EXT-X-ENDLIST\n"
	folder, chunk := filepath.Join(c.dir, name), make([]byte, chunkBytes)
	must(rand.Read(chunk))
	check(os.Mkdir(folder, 0o700))
	check(os.WriteFile(filepath.Join(folder, "0.bin"), chunk, 0o600))
	check(os.WriteFile(filepath.Join(folder, "index.m3u8"), []byte(playlist), 0o600))
	return c.command(ctx, "publish", name).Run()
}

// release returns once a new title has been placed.
func (c *city) release(ctx context.Context, number int) error {
	err := c.publish(ctx, fmt.Sprint("new", number))
	if err != nil {
		return err
	}
	return c.command(ctx, "status", "--wait").Run()
}

func (c *city) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, c.roadside, args...)
	cmd.Dir, cmd.Env = c.dir, append(os.Environ(), "ROADSIDE_ORIGIN="+strings.Join(c.origins, ","))
	return cmd
}

func (c *city) run(ctx context.Context, args ...string) string {
	cmd := c.command(ctx, args...)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		panic(fmt.Sprint(args, ": ", &complaints))
	}
	return string(out)
}

func (c *city) start(ctx context.Context, name, program string, args ...string) *exec.Cmd {
	log := must(os.OpenFile(filepath.Join(c.dir, name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr, cmd.SysProcAttr = c.dir, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	check(cmd.Start())
	return cmd
}

func voterName(node int) string { return fmt.Sprint("origin", node+1) }

func (c *city) startVoter(ctx context.Context, node int) {
	c.voters[node] = c.start(ctx, voterName(node), "taskset", "-c", c.core, c.roadside, "origin", "--peers", strings.Join(c.origins, ","),
		"--node", fmt.Sprint(node+1), "--listen", c.origins[node], "--data", voterName(node))
}

func (c *city) killVoter(node int) {
	check(c.voters[node].Process.Kill())
	_ = c.voters[node].Wait() // It was killed.
}

func (c *city) leadersLost() (lost int) {
	for node := range voters {
		lost += strings.Count(string(must(os.ReadFile(filepath.Join(c.dir, voterName(node)+".log")))), "no longer leading")
	}
	return lost
}

type status struct {
	Leader string `json:"leader"`
	Fleet  struct {
		Down int `json:"down"`
	} `json:"fleet"`
}

// status gives zeros if the origin does not answer.
func (c *city) status(ctx context.Context) (s status) {
	out, _ := c.command(ctx, "status", "--json", "--brief").Output()
	_ = json.Unmarshal(out, &s)
	return s
}

func (c *city) follower(ctx context.Context) int {
	if c.status(ctx).Leader == voterName(0) {
		return 1
	}
	return 0
}

// mostSitesDown watches until ctx ends.
func (c *city) mostSitesDown(ctx context.Context) (most int) {
	for pause.For(ctx, 3*time.Second) {
		most = max(most, c.status(ctx).Fleet.Down)
	}
	return most
}
