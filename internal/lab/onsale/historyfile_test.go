package onsale

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func encodedStory(t testing.TB) (*History, string) {
	history := newStory().History
	history.Outages = []Outage{{Router: 1, From: ms, Until: 2 * ms}}
	var file strings.Builder
	require.NoError(t, history.Write(&file))
	return history, file.String()
}

func checkFile(file io.Reader) (*Report, error) {
	history, err := ReadHistory(file)
	if err != nil {
		return nil, err
	}
	return Check(history)
}

func TestHistorySurvivesItsFile(t *testing.T) {
	history, file := encodedStory(t)
	read, err := ReadHistory(strings.NewReader(file))
	require.NoError(t, err)
	assert.Equal(t, history, read)
}

func TestBadHistoryGetsNoVerdict(t *testing.T) {
	_, file := encodedStory(t)
	unfinished, _, _ := strings.Cut(file, `{"final"`)
	for want, bad := range map[string]string{
		"not a history":    "hello",
		"has format 2":     strings.Replace(file, `"version":1`, `"version":2`, 1),
		"cut short":        unfinished,
		"line 13":          file[:len(file)-20],
		"line 14 is no":    file + "{}",
		"impossible event": strings.Replace(file, `"event":7`, `"event":8`, 1),
	} {
		_, err := checkFile(strings.NewReader(bad))
		assert.ErrorContains(t, err, want)
	}
}

func FuzzHistoryFile(f *testing.F) {
	_, file := encodedStory(f)
	f.Add([]byte(file))
	f.Fuzz(func(t *testing.T, data []byte) {
		if report, err := checkFile(bytes.NewReader(data)); err == nil {
			require.NoError(t, report.Print(io.Discard))
			require.Equal(t, report.Verdict == Fail, len(report.Violations) > 0)
		}
	})
}
