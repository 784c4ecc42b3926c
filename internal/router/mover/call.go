package mover

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"zoneproof/internal/owners"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

// The defaults of the arguments max_hold, max_wal, share and tolerance.
const (
	DefaultMaxHold   = "200ms"
	DefaultMaxWAL    = "20MB"
	DefaultShare     = "0.5"
	DefaultTolerance = "0.1"
)

const shortestHold, leastWAL = 10 * time.Millisecond, 100_000

// Call is one of an operator's SQL functions about moves.
type Call struct {
	Function string
	Args     map[string]string
	// Key has the canonical bytes of the key to isolate.
	Key []byte
}

// ArgumentError is the caller's mistake.
type ArgumentError string

func (e ArgumentError) Error() string { return string(e) }

// Answer returns as soon as a move is stored, and doesn't wait for its steps.
func (c Call) Answer(ctx context.Context, f *fleet.Fleet) (*Report, error) {
	args := arguments{given: c.Args, shards: f.Map().Shards()}
	_, named := c.Args["source"]
	switch {
	case c.Function == "plan_rebalance":
		return planRebalance(ctx, f, &args)
	case c.Function == "join_shard":
		return join(ctx, f, &args)
	case c.Function == "cancel_move":
		return askSource(ctx, f, &args, wire.CancelMove)
	case c.Function == "moves" && named:
		return askSource(ctx, f, &args, wire.ShowMove)
	case c.Function == "moves":
		return listMoves(ctx, f), nil
	}
	return c.start(ctx, f, &args)
}

func (c Call) start(ctx context.Context, f *fleet.Fleet, args *arguments) (*Report, error) {
	known := f.Map()
	move, checkOnly := c.describe(known, args), args.flag("check_only")
	switch {
	case args.err != nil:
		return nil, args.err
	case move.From == move.To && move.Key != nil:
		move.State, move.Over = wire.MoveDone, true
		return reportOf(move), nil
	case move.From == move.To:
		return nil, ArgumentError("a move needs two different shards")
	case !overlapsAny(move.Hashes, known.Ranges(move.From)):
		return nil, ArgumentError(fmt.Sprintf("shard %d has no such hashes to move", move.From))
	}
	checked, err := askSoon(ctx, f, move.From, wire.MoveCall{Op: wire.CheckMove, Move: move})
	if err == nil && !checkOnly && !known.Moved() {
		err = f.ExpectSteps(ctx)
	}
	if err == nil && !checkOnly {
		move.ID, move.State = rand.Text(), wire.Moving
		_, err = askSoon(ctx, f, move.From, wire.MoveCall{Op: wire.StartMove, Move: move})
	}
	if err != nil {
		return nil, err
	}
	report := reportOf(move)
	report.Warnings = checked.Warnings
	return report, nil
}

// describe returns the move that the call asks for, unless an argument is wrong.
func (c Call) describe(known *owners.Map, args *arguments) *wire.Move {
	move := &wire.Move{To: args.shard("target"), MaxHold: args.maxHold(), MaxWAL: args.maxWAL(), EndWriters: args.flag("end_writers")}
	if c.Function == "isolate" {
		move.Hashes, move.Key = owners.Only(topology.HashKey(c.Key)), append([]byte{}, c.Key...)
		move.From = known.ShardOf(move.Hashes.First)
	} else {
		move.From = args.shard("source")
	}
	switch owned := known.Ranges(move.From); c.Function {
	case "split":
		move.Hashes = shareOf(owned, args.fraction("share", DefaultShare), known.Ranges(move.To))
	case "merge":
		move.Hashes = shareOf(owned, 1, nil)
	case "move_hashes":
		move.Hashes = args.hashes()
	}
	move.Next = move.Hashes.First
	return move
}

// arguments keeps the first mistake. Each of its methods returns something harmless for that.
type arguments struct {
	given  map[string]string
	shards int
	err    error
}

func (a *arguments) require(valid bool, name, wanted string) {
	if !valid && a.err == nil {
		a.err = ArgumentError(fmt.Sprintf("%s is %q, but must be %s", name, a.given[name], wanted))
	}
}

func (a *arguments) shard(name string) int {
	shard, err := strconv.Atoi(a.given[name])
	a.require(err == nil && shard >= 0 && shard < a.shards, name, fmt.Sprintf("a shard from 0 to %d", a.shards-1))
	return min(max(shard, 0), a.shards-1)
}

func (a *arguments) flag(name string) bool {
	set, err := strconv.ParseBool(cmp.Or(a.given[name], "false"))
	a.require(err == nil, name, "true or false")
	return set
}

func (a *arguments) fraction(name, otherwise string) float64 {
	fraction, _ := strconv.ParseFloat(cmp.Or(a.given[name], otherwise), 64)
	if a.require(fraction > 0 && fraction < 1, name, "a number between 0 and 1"); a.err != nil {
		return 1
	}
	return fraction
}

func (a *arguments) hashes() owners.Range {
	hashes, ok := owners.ParseRange(a.given["hashes"])
	a.require(ok, "hashes", "a range such as 4000000000000000-7fffffffffffffff")
	return hashes
}

func (a *arguments) maxHold() time.Duration {
	hold, _ := time.ParseDuration(cmp.Or(a.given["max_hold"], DefaultMaxHold))
	a.require(hold >= shortestHold && hold <= wire.LongestHold, "max_hold", fmt.Sprintf("a time from %v to %v", shortestHold, wire.LongestHold))
	return hold
}

func (a *arguments) maxWAL() int64 {
	bytes, _ := humanize.ParseBytes(cmp.Or(a.given["max_wal"], DefaultMaxWAL))
	a.require(int64(bytes) >= leastWAL, "max_wal", "a size of at least 100kB")
	return int64(bytes)
}
