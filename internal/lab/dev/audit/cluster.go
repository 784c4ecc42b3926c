package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// cluster is a local cluster, which is started and broken only by the documented commands.
type cluster struct {
	binary, dir string
	out         io.Writer
	shards      int
	urls        []string
	faults      []fault
	random      *rand.Rand
	// deck holds the faults that are still to come before any is repeated.
	deck         []fault
	servicesDown bool
}

type status struct {
	URLs      []string
	Processes []struct {
		Name, Kind, Role, Exit, Why string
		Whole                       bool
	}
}

func newCluster(config Config, dir string, out io.Writer) (*cluster, error) {
	c := &cluster{binary: config.Binary, dir: filepath.Join(dir, "cluster"), out: out, random: rand.New(rand.NewPCG(config.Seed, 2))}
	for _, name := range config.Faults {
		i := slices.Index(Faults(), name)
		if i < 0 {
			return nil, fmt.Errorf("there is no fault %q; choose from %s", name, strings.Join(Faults(), ", "))
		}
		c.faults = append(c.faults, faults[i])
	}
	if c.faults == nil {
		c.faults = faults
	}
	return c, os.Chmod(dir, 0o711) // under root, PostgreSQL runs as another user
}

func (c *cluster) command(ctx context.Context, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, c.binary, args...)
	var complaint bytes.Buffer
	cmd.Stderr = &complaint
	output, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("zoneproof %s %s: %w: %s", args[0], args[1], err, bytes.TrimSpace(complaint.Bytes()))
	}
	return output, nil
}

// dev runs a command such as "kill zone:a".
func (c *cluster) dev(ctx context.Context, line string) ([]byte, error) {
	return c.command(ctx, slices.Concat([]string{"dev"}, strings.Fields(line), []string{"--dir", c.dir})...)
}

func (c *cluster) up(ctx context.Context, shards int) ([]string, error) {
	if _, err := c.dev(ctx, "up --detach --rtt 1ms --drills 10s --shards "+strconv.Itoa(shards)); err != nil {
		return nil, err
	}
	s, err := c.status(ctx)
	c.shards, c.urls = shards, s.URLs
	return s.URLs, err
}

func (c *cluster) down() error {
	_, err := c.dev(context.Background(), "down")
	return err
}

func (c *cluster) status(ctx context.Context) (s status, err error) {
	output, err := c.dev(ctx, "status --json")
	if err != nil {
		return s, err
	}
	return s, json.Unmarshal(output, &s)
}

// waitWhole fails if a process has ended by itself, or a shard doesn't mend unaided.
func (c *cluster) waitWhole(ctx context.Context) error {
	for start := time.Now(); ; sleep(ctx, 200*time.Millisecond) {
		s, err := c.status(ctx)
		if err != nil {
			return err
		}
		whole, waits := 0, ""
		for _, p := range s.Processes {
			if p.Exit != "" && (p.Kind == "node" || p.Kind == "router") {
				return fmt.Errorf("%s ended by itself: %s", p.Name, p.Exit)
			}
			if p.Role == "primary" && p.Whole {
				whole++
			}
			if p.Why != "" {
				waits += fmt.Sprintf("\n%s: %s", p.Name, p.Why)
			}
		}
		if whole == c.shards {
			return nil
		}
		if time.Since(start) > persistence {
			return fmt.Errorf("only %d of %d shards are whole, %v after the last fault%s", whole, c.shards, persistence, waits)
		}
	}
}
