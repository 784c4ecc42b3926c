package logfile_test

import (
	"testing"

	"zoneproof/internal/changes"
	"zoneproof/internal/lab/knownbug"
)

func TestAReaderFarBehindGetsEveryChange(t *testing.T) {
	_, err := read(filled(t, t.TempDir(), 300), at(1, 3))
	knownbug.Limit(t, "limits-of-the-stream", err, changes.ErrGone.Error())
}
