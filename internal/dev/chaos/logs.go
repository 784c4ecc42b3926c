package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"

	"zoneproof/internal/dev"
)

// alarm matches a crash of Go, also one that a kill cut short, or of PostgreSQL.
var alarm = regexp.MustCompile(`^(panic: |fatal error: |SIG[A-Z]+: |WARNING: DATA RACE)|PANIC: |terminated by signal (4|6|7|8|11):`)

// excuse is what PostgreSQL rightly panics over.
const excuse = "No space left on device"

// logAudit reads each process's log once, a part at each check.
type logAudit struct {
	offsets                    map[string]int64
	elections, rewinds, copies int
}

// check fails if a process has ended or panicked by itself.
func (a *logAudit) check(ctx context.Context, cluster *dev.Cluster) error {
	status, err := cluster.Status(ctx)
	for _, p := range status.Processes {
		if p.Exit != "" {
			err = errors.Join(err, fmt.Errorf("%s %s", p.Name, p.Exit))
		}
		err = errors.Join(err, a.read(p.Log))
	}
	return err
}

func (a *logAudit) read(log string) error {
	if a.offsets == nil {
		a.offsets = map[string]int64{}
	}
	text := readFrom(log, a.offsets[log])
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	a.offsets[log] += int64(len(text))
	a.elections += bytes.Count(text, []byte(elected))
	a.rewinds += bytes.Count(text, []byte(startingRewind))
	a.copies += bytes.Count(text, []byte(startingCopy))
	for line := range bytes.Lines(text) {
		if alarm.Match(line) && !containsAny(line, excuse) {
			return fmt.Errorf("%s holds a crash: %s", log, bytes.TrimSpace(line))
		}
	}
	return nil
}
