package audit

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/jackc/pgx/v5"
)

// rooted are the tables whose keys never move. Wallets and tills must share a shard, and a fault damages the archive where it is.
var rooted = []string{"wallets", "tills", "archive"}

// rowsMoved is listed among a history's faults once a slice has gone to another shard and back.
const rowsMoved = "rows-moved"

// slice is some hashes, which are at home whenever a round ends.
type slice struct {
	home        int
	first, last uint64
}

func hashOf(key int64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(key)))
	return binary.BigEndian.Uint64(sum[:])
}

// chooseSlices covers about half of each shard's keys. The others keep the checks that must know where a row was.
func (t *tables) chooseSlices() (all []slice) {
	for shard, anchor := range t.anchors {
		keys, stay := []int64{anchor}, []int64{t.anchors[0]} // which is used together with shard 0's own sequence
		for table, placed := range t.placed {
			keys = append(keys, placed[shard]...)
			if slices.Contains(rooted, table) {
				stay = append(stay, placed[shard]...)
			}
		}
		slices.SortFunc(keys, func(a, b int64) int { return cmp.Compare(hashOf(a), hashOf(b)) })
		for i := 0; i+1 < len(keys); i += 2 {
			if pair := keys[i : i+2]; !slices.Contains(stay, pair[0]) && !slices.Contains(stay, pair[1]) && i%6 > 0 {
				all = append(all, slice{shard, hashOf(pair[0]), hashOf(pair[1])})
			}
		}
	}
	for shard, keys := range t.placed["posters"] {
		all = append(all, slice{shard, hashOf(keys[0]), hashOf(keys[0])})
	}
	return append(all, slice{1, hashOf(t.anchors[1]), hashOf(t.anchors[1])})
}

// moveSlices sends one after another to a second shard and back, until done says to stop.
func (r *round) moveSlices(ctx context.Context, done func() bool) error {
	random, all := rand.New(rand.NewPCG(r.seed, 2)), r.chooseSlices()
	for !done() {
		s := pick(random, all)
		away := (s.home + 1 + random.IntN(len(r.anchors)-1)) % len(r.anchors)
		if err := inOrder(func() error { return r.moveSlice(ctx, s, s.home, away) }, func() error { return r.moveSlice(ctx, s, away, s.home) }); err != nil {
			return fmt.Errorf("move %+v to shard %d and back: %w", s, away, err)
		}
		r.note(func(h *History) { h.RoundTrips, h.Faults = h.RoundTrips+1, append(h.Faults, rowsMoved) })
	}
	return nil
}

// moveSlice asks until the source has none of it, and its move is over.
func (r *round) moveSlice(ctx context.Context, s slice, from, to int) error {
	return r.routers.persistFor(ctx, 2*mendLimit, func(ctx context.Context, conn *pgx.Conn) error {
		_, refused := conn.Exec(ctx, fmt.Sprintf("SELECT zoneproof.move_hashes(%d, %d, '%016x-%016x', max_hold => '1s', end_writers => true)", from, to, s.first, s.last))
		for sleep(ctx, 50*ms) {
			var text []byte
			var report struct {
				Moves []struct {
					State string
					Over  bool
				}
			}
			if err := conn.QueryRow(ctx, fmt.Sprintf("SELECT zoneproof.moves(%d)", from)).Scan(&text); err != nil {
				return errors.New(err.Error()) // a shard with no primary may cause any
			}
			switch err := json.Unmarshal(text, &report); {
			case err != nil || len(report.Moves) > 0 && report.Moves[0].State == "stopped":
				return wrongAnswer("zoneproof.moves gave %s", text)
			case len(report.Moves) > 0 && !report.Moves[0].Over:
			case refused == nil || codeOf(refused) == codeBadValue:
				return nil
			default:
				return errors.New(refused.Error())
			}
		}
		return ctx.Err()
	})
}
