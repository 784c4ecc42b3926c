package bench

import (
	"errors"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
	"zoneproof/internal/lab/dev/devtest"
)

func TestAnApplicationsSalesAreCheckedAgainstTheTable(t *testing.T) {
	t.Parallel()
	ctx, url := t.Context(), devtest.Share(t, dev.Options{Shards: 1, Routers: 1}).URL(0)
	require.NoError(t, execute(ctx, url, "CREATE TABLE items (key bigint, id bigint, sold bigint, body text)",
		"INSERT INTO items VALUES (1, 1, 0, '"+itemText(1, 1)+"')"))
	run := new(trial)
	a, err := run.newApplication(ctx, []string{url}, 4)
	require.NoError(t, err)
	a.patience = time.Minute
	d := &demand{choose: func() try { return interactive(statement{sellSQL, item{1, 1}}) }}
	a.offer(ctx, d, 100, 0, 300*time.Millisecond)
	a.close()
	require.Len(t, a.waits(d, 0, time.Second).sorted, int(run.till.sold.Load()))
	require.NoError(t, run.till.check(ctx, url))

	require.NoError(t, execute(ctx, url, "UPDATE items SET sold = sold + 1"))
	require.ErrorContains(t, run.till.check(ctx, url), "wrong answer", "a sale that nobody was told of")
	run.till.ring(1, &pgconn.PgError{Code: "08007"})
	require.NoError(t, run.till.check(ctx, url))
	run.till.ring(1, nil)
	run.till.ring(1, nil)
	require.ErrorContains(t, run.till.check(ctx, url), "wrong answer", "a lost sale")
	run.till.ring(0, errors.New("no database may say this"))
	require.ErrorContains(t, run.till.check(ctx, url), "may say this")
}

func TestARequestThatWasGivenUpCountsAsLate(t *testing.T) {
	const ms = time.Millisecond
	d := &demand{outcomes: []outcome{{0, ms, 1, true}, {10 * ms, 11 * ms, 3, false}, {20 * ms, 21 * ms, 1, true}, {30 * ms, 31 * ms, 1, true}}}
	a := &application{patience: time.Second}
	require.InDelta(t, 75, a.waits(d, 0, time.Second).percentWithin(250*ms), 0)
	require.Equal(t, 10*ms, d.lastLate(0, time.Second, 250*ms))
}
