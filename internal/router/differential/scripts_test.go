package differential

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	scripts = flag.Int("scripts", 4, "how many plain scripts to generate, each from the next seed, and half as many about code")
	keep    = flag.Bool("keep", false, "add each script that goes wrong to "+corpus)
)

const corpus = "testdata/corpus"

func TestGeneratedScripts(t *testing.T) {
	t.Parallel()
	j := newJury(t)
	t.Run("plain", func(t *testing.T) { j.hearGenerated(t, plainMix, *scripts) })
	t.Run("code", func(t *testing.T) { j.hearGenerated(t, codeMix, (*scripts+1)/2) })
}

func (j *jury) hearGenerated(t *testing.T, m mix, count int) {
	j.t = t
	total := tally{counts: map[string]map[string]int{}}
	onReplicas := map[string]int{}
	uncompared := func() []string {
		return slices.DeleteFunc(slices.Clone(scriptRules[m.step]), func(rule string) bool { return total.counts[strings.Trim(rule, "<>")][same] > 0 })
	}
	// On a busy machine a lock's timeout or a late replica can cost a rare kind of step its only comparison.
	const spareScripts = 4
	for n := uint64(0); n < uint64(count) || n < uint64(count)+spareScripts && len(uncompared()) > 0; n++ {
		s := drawScript(rand.New(rand.NewPCG(*seed+n, 0)), m)
		v := j.hear(s)
		for i, outcome := range v.outcomes {
			if s.OnReplicas {
				onReplicas[outcome]++
			}
			if total.add(s.Steps[i].Rule, outcome); *refusals && outcome == refused {
				t.Log(s.Steps[i].SQL)
			}
		}
		t.Logf("after seed %d, %v", *seed+n, total.counts["total"])
		if v.complaint == "" {
			continue
		}
		s, v = j.shrink(s, v)
		t.Errorf("seed %d:\n%s%s", *seed+n, s, v.complaint)
		if *keep {
			text, err := json.MarshalIndent(s, "", " ")
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(fmt.Sprintf("%s/%s-%d.json", corpus, m.step, *seed+n), text, 0o644))
		}
	}
	for _, rule := range slices.Sorted(maps.Keys(total.counts)) {
		t.Logf("%-9s %v", rule, total.counts[rule])
	}
	t.Logf("of the total, in scripts on replicas: %v", onReplicas)
	assert.Empty(t, uncompared(), "these kinds of step were never compared")
}

// Each once went wrong, or does if a check is removed. A fix may refuse its last step, and no other.
func TestKeptScripts(t *testing.T) {
	t.Parallel()
	files, err := filepath.Glob(corpus + "/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	j := newJury(t)
	for _, file := range files {
		var s script
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &s), file)
		v := j.hear(s)
		assert.Empty(t, v.complaint, "%s:\n%s", file, s)
		assert.Len(t, v.outcomes, len(s.Steps), file)
		for i, outcome := range v.outcomes {
			assert.False(t, outcome == refused && !s.Steps[i].Refused && i < len(s.Steps)-1, "%s: %q is refused", file, s.Steps[i].SQL)
		}
	}
}
