package audit

import (
	"encoding/json"
	"go/build"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

// A true history must pass, and must fail once any one lie is planted in it.
func TestAuditUnderFaults(t *testing.T) {
	config := DefaultConfig()
	config.Binary, config.Clients, config.Duration = devtest.Binary(t), 2*len(trades), 12*time.Second
	config.Faults = []string{"slow-router-to-shard", "kill-router-and-primary", "cut-zone", "wipe-primary"}
	var history *History
	require.NoError(t, record(t.Context(), config, t.TempDir(), t.Output(), func(h *History) error {
		history = h
		return nil
	}))
	require.Empty(t, Check(history))

	saved, err := json.Marshal(history)
	require.NoError(t, err)
	for _, lie := range lies {
		t.Run(lie.name, func(t *testing.T) {
			var doctored History
			require.NoError(t, json.Unmarshal(saved, &doctored))
			lie.plant(forger{t, &doctored})
			var broken []Promise
			for _, v := range Check(&doctored) {
				broken = append(broken, v.Promise)
			}
			require.Contains(t, broken, lie.breaks)
		})
	}
}

func TestRunThatCheckedTooLittleFails(t *testing.T) {
	r := newReport(io.Discard, t.TempDir())
	var h History
	for i, kind := range kinds() {
		h.Requests = append(h.Requests, &Request{ID: int64(i + 1), Kind: kind, Outcome: NotApplied})
	}
	last := h.Requests[len(h.Requests)-1]
	last.Code, last.Error = codeRetry, "no primary"
	require.NoError(t, r.add(&h))
	require.ErrorContains(t, r.finish(), "not checked: "+last.Kind)
}

func TestViolationFailsTheRunAndKeepsItsHistory(t *testing.T) {
	dir := t.TempDir()
	r := newReport(io.Discard, dir)
	require.NoError(t, r.add(&History{Requests: []*Request{{ID: 1, Outcome: Committed, Writes: []int64{1}}}}))
	require.EqualError(t, r.finish(), "1 violations")
	require.FileExists(t, filepath.Join(dir, "round-1.json"))
}

func TestAuditImportsNothingThatItChecks(t *testing.T) {
	self, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	require.Contains(t, self.Imports, "github.com/jackc/pgx/v5")
	require.False(t, slices.ContainsFunc(self.Imports, func(path string) bool { return strings.HasPrefix(path, "zoneproof/") }), self.Imports)
}
