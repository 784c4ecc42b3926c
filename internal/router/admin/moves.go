package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/chans"
	"zoneproof/internal/collation"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/mover"
)

const (
	movePoll = 100 * time.Millisecond
	// movePatience is how long Follow goes on without an answer.
	movePatience = time.Minute
)

// Move answers one of the functions about moves, with a [mover.Report] as JSON.
func Move(ctx context.Context, f *fleet.Fleet, role catalog.Acting, call mover.Call) (string, error) {
	if err := authorize(role); err != nil {
		return "", err
	}
	report, err := call.Answer(ctx, f)
	_, invalid := errors.AsType[mover.ArgumentError](err)
	switch {
	case ctx.Err() != nil:
		return "", context.Cause(ctx)
	case invalid:
		return "", failure("22023", "", "%v", err)
	case err != nil && call.Function == "join_shard":
		return "", failure("55000", "Mend that, and give the command again.", "%v", err)
	case err != nil:
		return "", failure("55000", "Run zoneproof moves to see what is moving.", "%v", err)
	}
	text, err := json.Marshal(report)
	return string(text), err
}

// Move runs a call of such a function, such as split(3, 4).
func (r Remote) Move(ctx context.Context, call string) (*mover.Report, error) {
	text, err := r.call(ctx, "SELECT zoneproof."+call)
	if err != nil {
		return nil, err
	}
	var report mover.Report
	return &report, json.Unmarshal([]byte(text), &report)
}

// Joining has the options of a join.
type Joining struct {
	MaxHold string
	// AcceptRefusals lets a second shard join though some code will then be refused.
	AcceptRefusals bool
}

func (j Joining) call(shard int, checkOnly bool) string {
	args := fmt.Sprintf("%d, max_hold => %s", shard, pgsql.Literal(j.MaxHold))
	if shard == 1 || checkOnly { // release 0.3.1 takes neither, and adds no such shard
		args += fmt.Sprintf(", accept_refusals => %t, check_only => %t", j.AcceptRefusals, checkOnly)
	}
	return "join_shard(" + args + ")"
}

// Join returns once an added shard has joined.
func (r Remote) Join(ctx context.Context, shard int, how Joining) error {
	_, err := r.Move(ctx, how.call(shard, false))
	return err
}

// CheckJoin names what a second shard would break, and changes nothing. For a later one it names the policies on which shards may already disagree.
func (r Remote) CheckJoin(ctx context.Context, shard int, how Joining) error {
	_, err := r.Move(ctx, how.call(shard, true))
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == "0A000" {
		return errors.New("this router's release adds no shard to a cluster of one: finish the upgrade")
	}
	return err
}

// Joined counts the shards that have, and returns the collation that another must be founded with. It fails if none could join.
func (r Remote) Joined(ctx context.Context) (shards int, order collation.Collation, _ error) {
	conn, err := r.connect(ctx, nil)
	if err != nil {
		return 0, order, err
	}
	var text, letters string
	err = errors.Join(conn.QueryRow(ctx, "SELECT count(*) FROM zoneproof.shards()").Scan(&shards), conn.QueryRow(ctx, collation.Query).Scan(&text),
		conn.QueryRow(ctx, "SELECT datctype FROM pg_catalog.pg_database WHERE datname = pg_catalog.current_database()").Scan(&letters), conn.Close(ctx))
	switch {
	case err != nil:
	case letters == "C":
		err = errors.New("a new shard would know more letters than those that release 0.1.0 made: first run SELECT zoneproof.use_all_alphabets()")
	default:
		order, err = collation.Parse(text)
	}
	return shards, order, err
}

// Follow shows a move's state again and again, and returns it once it is over.
func (r Remote) Follow(ctx context.Context, move mover.Status, show func(mover.Status)) (mover.Status, error) {
	for heard, pause := time.Now(), movePoll; !move.Over; pause = min(pause+movePoll/10, time.Second) {
		if !chans.Sleep(ctx, pause) {
			return move, errors.New("the move goes on: see zoneproof moves")
		}
		report, err := r.Move(ctx, fmt.Sprintf("moves(%d)", move.From))
		switch {
		case err != nil && time.Since(heard) > movePatience:
			return move, fmt.Errorf("the move goes on, but cannot be followed: %w", err)
		case err != nil:
		case len(report.Moves) == 0 || report.Moves[0].ID != move.ID:
			return move, fmt.Errorf("the move is over, and shard %d has begun another", move.From)
		default:
			move, heard = report.Moves[0], time.Now()
			show(move)
		}
	}
	return move, nil
}
