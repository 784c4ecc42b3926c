package postgres

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"time"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/retention"
	"zoneproof/internal/wal"
)

// slotLimitName is a setting that the node applies in PostgreSQL's place. PostgreSQL would
// drop even the slot that the change stream depends on, for WAL that reads have written (rule 15).
const slotLimitName = "max_slot_wal_keep_size"

const keepName = "wal_keep_size"

var (
	sizePattern = regexp.MustCompile(`^\s*(\S+?)\s*([kMGT]?B)?\s*$`)
	sizeUnits   = map[string]float64{"B": 1, "kB": 1 << 10, "MB": 1 << 20, "": 1 << 20, "GB": 1 << 30, "TB": 1 << 40}
)

func (i *Instance) takeSlotLimit() (err error) {
	i.slotLimit, err = parseSize(slotLimitName, i.settings[slotLimitName])
	i.settings[slotLimitName] = "-1"
	return err
}

func (i *Instance) takeRetention() error {
	least, err := parseSize(keepName, i.settings[keepName])
	i.Retention = retention.New(i.ws, int64(least))
	return err
}

// Reload has PostgreSQL heed its Retention. It may be called at any time.
func (i *Instance) Reload(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	return execute(ctx, i.Dial, Database, "SELECT pg_reload_conf()")
}

// parseSize rounds to megabytes, as PostgreSQL does.
func parseSize(name, text string) (wal.LSN, error) {
	if parts := sizePattern.FindStringSubmatch(text); parts != nil {
		number, err := strconv.ParseFloat(parts[1], 64)
		if whole, wholeErr := strconv.ParseInt(parts[1], 0, 64); wholeErr == nil {
			number, err = float64(whole), nil
		}
		if megabytes := math.RoundToEven(number * sizeUnits[parts[2]] / (1 << 20)); err == nil && megabytes >= -1 && megabytes <= math.MaxInt32 {
			return wal.LSN(max(megabytes, 0)) << 20, nil
		}
	}
	return 0, fmt.Errorf("PostgreSQL's setting %s must be a size such as 16GB, or -1, not %q", name, text)
}

// SlotLimit is the configured max_slot_wal_keep_size, or zero for none. It may be called at any time.
func (i *Instance) SlotLimit() wal.LSN { return i.slotLimit }

// DropSurplusSlots drops the slots that are more than SlotLimit and wal_keep_size behind both a position
// and the last checkpoint, and names them. A temporary one goes with its session. It may be called at any time.
func (i *Instance) DropSurplusSlots(ctx context.Context, end wal.LSN) (names []string, _ error) {
	results, err := query(ctx, i.Dial, Database, fmt.Sprintf(`
		SELECT slot_name, pg_terminate_backend(active_pid, 1000), CASE WHEN NOT temporary THEN pg_drop_replication_slot(slot_name) END
		FROM pg_replication_slots, pg_control_checkpoint()
		WHERE least(redo_lsn, '%s') - restart_lsn > greatest(%d, pg_size_bytes(current_setting('wal_keep_size')))
			AND slot_name <> '%s'`, end, uint64(i.slotLimit), datadir.HorizonSlot))
	if err != nil {
		return nil, fmt.Errorf("drop the slots that hold more than %s: %w", slotLimitName, err)
	}
	for _, row := range results[0].Rows {
		names = append(names, string(row[0]))
	}
	return names, nil
}

// BufferBytes is the configured shared_buffers. It may be called at any time.
func (i *Instance) BufferBytes() int64 { return i.pagedBytes("shared_buffers") }

// CacheBytes is the memory that the seat has beside those, by effective_cache_size, or zero if that is not set.
func (i *Instance) CacheBytes() int64 { return i.pagedBytes("effective_cache_size") }

// pagedBytes reads a setting whose unit is a page.
func (i *Instance) pagedBytes(name string) int64 {
	if pages, err := strconv.ParseInt(i.settings[name], 0, 64); err == nil {
		return pages * relfile.PageBytes
	}
	bytes, _ := parseSize(name, i.settings[name]) // PostgreSQL refuses a bad one
	return int64(bytes)
}
