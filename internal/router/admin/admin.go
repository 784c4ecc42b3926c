// Package admin implements the operator's SQL functions, such as zoneproof.status(),
// switchover() and backup(), and calls them for the commands of those names.
// A router answers them itself, so they work when no shard does.
//
// Each function returns one text value, or a *pgconn.PgError.
package admin

import (
	"context"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/catalog"
	"zoneproof/internal/health"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/question"
	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const (
	vouchTimeout = 10 * time.Second
	hintStatus   = "Run zoneproof status to see the shard's state."
)

// Fleet is the part of a *fleet.Fleet that the functions use.
type Fleet interface {
	question.Routers
	Zone() topology.Zone
	Catalog() *catalog.Catalog
	Contact() context.Context
	Shard(index int) fleet.Shard
	Failovers() []fleet.Failover
	Call(ctx context.Context, shard int, zone topology.Zone, call wire.Call) (wire.Answer, error)
}

// Vouch declares that the disk of a shard's seat is current (rule 10).
func Vouch(ctx context.Context, f Fleet, role catalog.Acting, shard int, zoneName string) (string, error) {
	if err := checkShard(f, role, shard); err != nil {
		return "", err
	}
	zone, err := zoneNamed(f, zoneName)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, vouchTimeout)
	defer cancel()
	name, known := f.Topology().NodeName(shard, zone), f.Shard(shard)
	evidence := []health.Shard{{Shard: shard, Seen: known.Seen, Seats: inspectSeats(ctx, f, f.Topology(), shard, newClockSurvey())}}
	gatherSightings(ctx, f, evidence)
	if why := evidence[0].Outranked(); why != "" {
		return "", failure("55000", hintStatus, "%s takes no vouch, since %s", name, why)
	}
	answer, err := f.Call(ctx, shard, zone, wire.Call{Vouch: &wire.Vouch{Led: known.Epoch, After: known.Vouch, Seen: known.Seen}})
	switch {
	case err != nil:
		return "", failure("55000", "Start the node, or use a router that reaches it.", "%s did not answer: %v", name, err)
	case answer.Unavailable:
		return "", failure("55000", "Try again once it has started.", "%s cannot answer yet", name)
	case answer.Error != "":
		return "", failure("55000", hintStatus, "%s refused: %s", name, answer.Error)
	}
	return fmt.Sprintf("the disk of %s now counts as current", name), nil
}

func authorize(role catalog.Acting) error {
	if role.Operator() {
		return nil
	}
	return failure("42501", "Connect as the role that owns the database.", "permission denied: role %q is not an operator", role.Name())
}

func checkShard(f Fleet, role catalog.Acting, shard int) error {
	if err := authorize(role); err != nil {
		return err
	}
	if shards := len(f.Topology().Shards); shard < 0 || shard >= shards {
		return failure("22023", "", "no shard %d: the shards are 0 to %d", shard, shards-1)
	}
	return nil
}

func zoneNamed(f Fleet, name string) (topology.Zone, error) {
	zone, err := f.Topology().ZoneNamed(name)
	if err != nil {
		return 0, failure("22023", "", "%v", err)
	}
	return zone, nil
}

func failure(code, hint, format string, args ...any) error {
	return &pgconn.PgError{Severity: "ERROR", Code: code, Message: fmt.Sprintf(format, args...), Hint: hint}
}
