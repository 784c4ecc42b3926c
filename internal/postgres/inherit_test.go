package postgres_test

import (
	"context"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/postgres"
	"zoneproof/internal/wal"
)

// decoded is every change that a seat's slot can still yield, as one digest with a count.
func (s *seat) decoded() string {
	s.t.Helper()
	return s.value(`SELECT count(*) || ' ' || md5(string_agg(lsn || encode(data, 'hex'), ''))
		FROM pg_logical_slot_peek_binary_changes('` + postgres.Slot + `', NULL, NULL, 'proto_version', '1', 'publication_names', 'p')
		WHERE get_byte(data, 0) = ascii('I')`)
}

// makeSlot replaces the founding slot, which is older than the publication.
func (s *seat) makeSlot() {
	s.value("CREATE PUBLICATION p FOR TABLE public.t")
	s.value("SELECT pg_drop_replication_slot('" + postgres.Slot + "')")
	s.value("SELECT pg_create_logical_replication_slot('" + postgres.Slot + "', 'pgoutput')")
}

// Each seat is rebuilt from the last one that was, so the slot and its WAL are
// handed on twice, across three timelines and a change to the table.
func TestRebuiltCopiesDecodeWhatThePrimaryCould(t *testing.T) {
	t.Parallel()
	first, _ := newShard(t, 0, map[string]string{"wal_keep_size": "0"})
	first.makeSlot()
	first.insert(10000)
	first.value("ALTER TABLE public.t ADD c int")
	first.value("VACUUM FULL pg_attribute")
	first.insert(10)
	first.crashAndStart()
	first.promote(3)
	first.insert(10000)

	second := newSeat(t, nil)
	second.copyFrom(first)
	second.catchUp(first)
	want := first.decoded()
	require.Regexp(t, "^20010 ", want)
	require.Equal(t, want, second.decoded())

	second.settle()
	first.insert(1000)
	first.server.Kill()
	second.promote(5)
	second.insert(5)
	require.NoError(t, first.Rewind(first.ctx, second.Dial))
	first.start()
	first.catchUp(second)
	want = second.decoded()
	require.Regexp(t, "^20015 ", want)
	require.Equal(t, want, first.decoded())

	second.eventually(func() bool { return second.value("SELECT count(*) FROM pg_replication_slots WHERE temporary") == "0" })
}

func TestARewindKeepsItsOwnSlotOnlyWhileThatIsSound(t *testing.T) {
	t.Parallel()
	const confirmedSQL = "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '" + postgres.Slot + "' AND invalidation_reason IS NULL"
	for name, c := range map[string]struct{ lost, later []string }{
		"sound":                              {},
		"sound, and a copy would be quicker": {later: slices.Repeat([]string{"SELECT pg_logical_emit_message(false, 'padding', ''), pg_switch_wal()"}, 96<<20/wal.SegmentBytes)},
		"it has passed the fork":             {lost: []string{"SELECT pg_replication_slot_advance('" + postgres.Slot + "', pg_current_wal_flush_lsn())", "CHECKPOINT"}},
		"the catalogs were pruned":           {later: []string{"SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots", "ALTER TABLE public.t DROP pad", "VACUUM pg_attribute"}},
	} {
		t.Run(name, func(t *testing.T) {
			first, _ := newShard(t, 0, nil)
			first.makeSlot()
			first.insert(100)
			second := newSeat(t, nil)
			second.copyFrom(first)
			second.catchUp(first)
			second.settle()
			first.insert(7)
			for _, sql := range c.lost {
				first.value(sql)
			}
			first.server.Kill()
			second.promote(5)
			second.insert(5)
			want := second.decoded()
			second.value("SELECT pg_drop_replication_slot('" + postgres.Slot + "')")
			for _, sql := range c.later {
				second.value(sql)
			}

			first.LeaderLacksSlot = func(context.Context) bool { return true }
			require.NoError(t, first.Rewind(first.ctx, second.Dial))
			first.start()
			first.catchUp(second)
			if strings.HasPrefix(name, "sound") {
				require.Equal(t, want, first.decoded())
			} else {
				require.Equal(t, "0", first.value("SELECT count(*) FROM ("+confirmedSQL+") AS valid"))
			}
		})
	}
}

// The primary moves its slot on and prunes the catalogs while the copy is taken.
func TestInheritedSlotOutlastsThePrimarysOwn(t *testing.T) {
	t.Parallel()
	primary, _ := newShard(t, 0, map[string]string{"wal_keep_size": "0"})
	primary.makeSlot()
	primary.insert(10000)
	want := primary.decoded()

	replica := newSeat(t, nil)
	var dials atomic.Int32
	require.NoError(t, replica.copy(replica.ctx, func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) == 2 { // the copier's first connection
			primary.value("SELECT pg_drop_replication_slot('" + postgres.Slot + "')")
			primary.value("ALTER TABLE public.t DROP pad")
			primary.value("VACUUM pg_attribute")
			primary.value("SELECT pg_switch_wal()")
			primary.value("CHECKPOINT")
		}
		return primary.Dial(ctx)
	}))
	require.NoError(t, replica.Adopt())
	replica.start()
	replica.catchUp(primary)
	require.Equal(t, want, replica.decoded())
}

// The twin's session is ended once it holds too much WAL. The copy is still good.
func TestCopyOutlastsItsTwin(t *testing.T) {
	t.Parallel()
	primary, _ := newShard(t, 0, map[string]string{"wal_keep_size": "0", "max_slot_wal_keep_size": "4MB"})
	primary.makeSlot()
	replica := newSeat(t, nil)
	var dials atomic.Int32
	require.NoError(t, replica.copy(replica.ctx, func(ctx context.Context) (net.Conn, error) {
		if dials.Add(1) == 2 { // the copier's first connection
			for range 8 {
				primary.insert(10)
				primary.value("SELECT pg_switch_wal()")
				primary.value("CHECKPOINT")
				primary.value("SELECT pg_replication_slot_advance('" + postgres.Slot + "', pg_current_wal_flush_lsn())")
			}
			dropped, err := primary.DropSurplusSlots(ctx, math.MaxInt64)
			assert.NoError(t, err)
			assert.Contains(t, strings.Join(dropped, " "), "zoneproof_twin_")
			primary.value("CHECKPOINT")
		}
		return primary.Dial(ctx)
	}))
}
