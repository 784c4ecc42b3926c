package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"regexp"

	"zoneproof/internal/lab/dev"
)

var (
	// goCrash also finds one that a kill cut short.
	goCrash = regexp.MustCompile(`^(panic: |fatal error: |SIG[A-Z]+: |WARNING: DATA RACE)|a session has crashed`)
	// A process of PostgreSQL that panics then aborts. One line may quote several such.
	postgresPanic = regexp.MustCompile(`\[(\d+)\] PANIC: (.*?)(\\n|$)`)
	postgresCrash = regexp.MustCompile(`\(PID (\d+)\) was terminated by signal (4|6|7|8|11):`)
	// If the disk fills just as a new segment is renamed, the process goes on to open it in vain.
	segmentRefused = regexp.MustCompile(`\[(\d+)\] LOG:  could not fsync file \\"pg_wal/xlogtemp\.\d+\\": ` + excuse)
	segmentMissing = regexp.MustCompile(`^ could not open file \\"pg_wal/[0-9A-F]{24}\\": No such file`)
)

// excuse is what PostgreSQL rightly panics over.
const excuse = "No space left on device"

// logAudit reads each process's log once, a part at each check.
type logAudit struct {
	offsets                    map[string]int64
	excused                    map[string]bool // ids of processes that panicked over a full disk
	refused                    map[string]bool // and of those that it refused a segment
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
		a.offsets, a.excused, a.refused = map[string]int64{}, map[string]bool{}, map[string]bool{}
	}
	text := readFrom(log, a.offsets[log])
	text = text[:bytes.LastIndexByte(text, '\n')+1]
	a.offsets[log] += int64(len(text))
	a.elections += bytes.Count(text, []byte(elected))
	a.rewinds += bytes.Count(text, []byte(startingRewind))
	a.copies += bytes.Count(text, []byte(startingCopy))
	for line := range bytes.Lines(text) {
		if a.showsCrash(bytes.TrimSpace(line)) {
			return fmt.Errorf("%s holds a crash: %s", log, bytes.TrimSpace(line))
		}
	}
	return nil
}

func (a *logAudit) showsCrash(line []byte) bool {
	crashed := goCrash.Match(line)
	for _, match := range segmentRefused.FindAllSubmatch(line, -1) {
		a.refused[string(match[1])] = true
	}
	for _, match := range postgresPanic.FindAllSubmatch(line, -1) {
		full := containsAny(match[2], excuse) || a.refused[string(match[1])] && segmentMissing.Match(match[2])
		a.excused[string(match[1])], crashed = full, crashed || !full
	}
	for _, match := range postgresCrash.FindAllSubmatch(line, -1) {
		crashed = crashed || !a.excused[string(match[1])]
	}
	return crashed
}
