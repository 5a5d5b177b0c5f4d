// Package nginxcache runs real nginx as a pull-through cache, for the drill that checks the
// simulator's lru peer.
package nginxcache

import (
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// nginx counts a cached file, with its header, in whole blocks.
const (
	headerBytes = 512
	blockBytes  = 4096
)

// With two pulls at most, nginx answers 502 at once when its backhaul is busy. Without that limit it
// shares the backhaul among ever more pulls, and all of them are late.
const configuration = `daemon off;
%[5]s
worker_processes 1;
pid nginx.pid;
error_log error.log;
events { worker_connections 2048; }
http {
	access_log off;
	client_body_temp_path temp;
	proxy_temp_path temp;
	fastcgi_temp_path temp;
	uwsgi_temp_path temp;
	scgi_temp_path temp;
	proxy_cache_path cache keys_zone=chunks:16m max_size=%[3]d inactive=30d;
	upstream origin { server %[2]s max_conns=2 max_fails=0; keepalive 16; }
	server {
		listen %[1]s;
		keepalive_requests 1000000;
		location / {
			proxy_pass http://origin;
			proxy_http_version 1.1;
			proxy_set_header Connection "";
			proxy_set_header ` + CallerHeader + ` %[4]d;
			proxy_cache chunks;
			proxy_cache_key $uri;
			proxy_cache_valid 200 30d;
			proxy_cache_lock on;
			proxy_cache_lock_age 60s;
			proxy_cache_lock_timeout 60s;
			proxy_force_ranges on;
			add_header ` + StatusHeader + ` $upstream_cache_status;
		}
	}
}
`

// CallerHeader tells the origin which cache is asking, and StatusHeader a client whether it got a "HIT".
const (
	CallerHeader = "X-Cache-Index"
	StatusHeader = "X-Cache-Status"
)

// Config describes a cache.
type Config struct {
	Dir, Address, Origin string
	Index                int32
	// Chunks is how many it holds, of ChunkBytes each.
	Chunks, ChunkBytes int64
}

// Cache is a running nginx.
type Cache struct {
	Address string

	dir      string
	cmd      *exec.Cmd
	lifeline io.Closer
}

// Start starts nginx, and waits until it listens. It ends when this process does, however that is.
func Start(ctx context.Context, config Config) (*Cache, error) {
	if _, err := exec.LookPath("nginx"); err != nil {
		return nil, fmt.Errorf("this drill needs nginx: %w", err)
	}
	c := &Cache{Address: config.Address, dir: config.Dir}
	user := ""
	if os.Geteuid() == 0 {
		user = "user root;" // or else the workers can't reach the folder
	}
	size := config.Chunks * ((config.ChunkBytes + headerBytes + blockBytes - 1) / blockBytes * blockBytes)
	text := fmt.Appendf(nil, configuration, c.Address, config.Origin, size, config.Index, user)
	if err := errors.Join(os.MkdirAll(c.dir, 0o700), os.WriteFile(filepath.Join(c.dir, "nginx.conf"), text, 0o600)); err != nil {
		return nil, err
	}
	// A killed nginx would leave its workers behind, so a shell asks it to stop when its input ends.
	c.cmd = exec.Command("sh", "-c", `nginx -p "$PWD" -e error.log -c nginx.conf & read -r _; kill $!; wait`)
	c.cmd.Dir, c.cmd.SysProcAttr = c.dir, &syscall.SysProcAttr{Setpgid: true}
	var err error
	if c.lifeline, err = c.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	if err := c.cmd.Start(); err != nil {
		return nil, err
	}
	if err := c.awaitListening(ctx); err != nil {
		log, _ := os.ReadFile(filepath.Join(c.dir, "error.log")) // There may be none.
		return nil, errors.Join(fmt.Errorf("nginx did not start: %w\n%s", err, log), c.Close())
	}
	return c, nil
}

func (c *Cache) awaitListening(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", c.Address)
		if err == nil {
			return conn.Close()
		} else if ctx.Err() != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// FileName gives the name of the file that a path is cached in.
func FileName(path string) string { return fmt.Sprintf("%x", md5.Sum([]byte(path))) }

// Files gives the names of the files that the cache holds now.
func (c *Cache) Files() ([]string, error) {
	dir, err := os.Open(filepath.Join(c.dir, "cache"))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// Close stops nginx, and deletes its folder.
func (c *Cache) Close() error {
	return errors.Join(c.lifeline.Close(), c.cmd.Wait(), os.RemoveAll(c.dir))
}
