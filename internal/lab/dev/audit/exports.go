package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// Snapshots and dumps read everything, while the other clients go on.

var snapshots = []work{{"snapshot", takeSnapshot}}

var dumps = []work{
	{"dump", func(a *attempt) error {
		// It locks every table, one after another.
		defer a.excuse(Excuse{Code: codeDeadlock, Delays: true})()
		return a.dump()
	}},
	{"live dump", func(a *attempt) error {
		err := a.dump("--live")
		if err == nil {
			a.Results[0].Unordered = true
		}
		return err
	}},
}

func takeSnapshot(a *attempt) error {
	a.Expects = []string{codeRestart, codeRefusing}
	snapshot := Snapshot{Shard: a.random.IntN(len(a.anchors))}
	for after := "snapshot"; ; {
		next, lines, err := readChanges(a.ctx, a.conn, snapshot.Shard, after, a.movesRows)
		if err != nil {
			return err
		}
		after = next
		for text := range strings.Lines(lines) {
			change, err := parseChange(text, a.schema, snapshot.Shard)
			if err != nil {
				return err
			} else if !change.Snapshot {
				return wrongAnswer("a snapshot had no last line before %.200q", text)
			}
			if change.isRecorded() {
				snapshot.Rows = append(snapshot.Rows, change.After.Row)
			}
			if change.Last {
				snapshot.Position = change.Position
				a.note(func(h *History) { h.Snapshots = append(h.Snapshots, snapshot) })
				return nil
			}
		}
	}
}

// dump records the counters of the script as one result. A failover or DDL may end it with an error.
func (a *attempt) dump(flags ...string) error {
	a.Expects = []string{codeExited}
	script, err := command(a.ctx, a.binary, append([]string{"dump", "--no-roles", "--url", a.routers[a.Router].ConnString()}, flags...)...)
	if err != nil {
		return &pgconn.PgError{Severity: "EXITED", Code: codeExited, Message: err.Error()}
	}
	result := Result{Span: Span{Start: a.Start}}
	for _, section := range strings.Split(string(script), fmt.Sprintf("\nCOPY %s.", a.schema))[1:] {
		header, body, _ := strings.Cut(section, "\n")
		body, _, _ = strings.Cut(body, "\\.\n")
		if table, _, _ := strings.Cut(header, " "); a.counters[table] != nil {
			rows, err := parseCopy(body)
			if err != nil {
				return err
			}
			result.Rows = append(result.Rows, rows...)
		}
	}
	a.record(result)
	return a.expectKeys(result.Rows, slices.Concat(slices.Collect(maps.Values(a.counters))...))
}
