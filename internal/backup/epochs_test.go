package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/lab/dev"
)

// What a winner changes before its first checkpoint may have no image, so a page that is torn by that must not be read.
func TestABaseBackupReadsNoPageBeforeItsEpochsFirstCheckpoint(t *testing.T) {
	t.Parallel()
	o := start(t, backup.Source{}, dev.Options{})
	o.kept(time.Now())
	o.exec("INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 5000) AS n") // for that checkpoint to take its time over
	o.switchOver()
	o.backUp(false)
	head := o.head()
	require.GreaterOrEqual(t, head.Bases[len(head.Bases)-1].Start, head.History.Fork())
}
