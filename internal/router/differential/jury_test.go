package differential

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/devtest"
)

// jury runs scripts on a cluster and on two stock databases, which store their rows in opposite orders and make different plans.
// Where those two disagree, a statement has no one answer.
type jury struct {
	t       *testing.T
	cluster *devtest.Cluster
	// stockURLs are those of the two others.
	stockURLs [2]string
	// fenceKeys has a key of each shard.
	fenceKeys []string
}

func newJury(t *testing.T) *jury {
	s, cluster := ownServers(t, 3, *icuLocale)
	superuser := connect(t, s.stockURL)
	superuser.must("CREATE ROLE app LOGIN CREATEROLE; ALTER DATABASE app OWNER TO app")
	superuser.must("CREATE DATABASE other OWNER app TEMPLATE app")
	stock := strings.Replace(s.stockURL, "postgres@", "app@", 1)
	j := &jury{t: t, cluster: cluster, stockURLs: [2]string{stock, strings.Replace(stock, "/app?", "/other?", 1)}}
	for i, url := range j.urls(0, script{}) {
		c := connect(t, url)
		if i < 2 { // the stock databases share their roles
			c.must("CREATE ROLE clerk; CREATE ROLE guest; GRANT clerk, guest TO app")
		}
		c.must("SET search_path = public; SET lock_timeout = 0; " + scriptsSQL)
	}
	j.makeFences()
	j.delayReplicas()
	return j
}

// urls has the cluster's for a session, and then the two others.
// A script's sessions take turns, so one that waits for another would wait for ever.
func (j *jury) urls(session int, s script) [3]string {
	with := func(base, options string) string {
		return base + "&options=" + strings.NewReplacer(" ", "%20", "=", "%3D").Replace("-c search_path=drawn,public -c TimeZone=Europe/Berlin "+options)
	}
	own := "-c lock_timeout=100 -c zoneproof.idle_lock_timeout=0"
	if s.OnReplicas {
		own += " -c zoneproof.read_from=replica"
	}
	return [3]string{
		with(j.cluster.URL(session%*routers), own), with(j.stockURLs[0], "-c lock_timeout=20"),
		with(j.stockURLs[1], "-c lock_timeout=20 -c enable_hashjoin=off -c enable_hashagg=off -c enable_seqscan=off"),
	}
}

// The outcomes of a step.
const (
	same    = "same"
	invalid = "invalid"
	refused = "refused"
	// notApplied is for one that had to wait, or was told to retry.
	notApplied = "not applied"
	unsettled  = "open"
	skipped    = "skipped"
	wrong      = "wrong"
)

const (
	// tableInUse is PostgreSQL's error for DDL under an open cursor, which a spooled one doesn't raise.
	tableInUse  = "55006"
	lockTimeout = "55P03"
)

// verdict has the outcomes of a script's steps, up to one that was wrong or left the rows open.
type verdict struct {
	outcomes []string
	// complaint is about the last, if that was wrong.
	complaint string
}

// panel is one session on each of the three.
type panel [3]client

// sitting is one run of a script.
type sitting struct {
	*jury
	verdict
	// panels has one more than the script, which looks at the tables.
	panels     [sessions + 1]panel
	listeners  [3]*hearing
	onReplicas bool
}

func (j *jury) hear(s script) verdict {
	h := &sitting{jury: j, onReplicas: s.OnReplicas}
	for i := range h.panels {
		for k, url := range j.urls(i, s) {
			conn, err := pgconn.Connect(j.t.Context(), url)
			require.NoError(j.t, err)
			defer func() { _ = conn.Close(context.Background()) }()
			h.panels[i][k] = client{j.t, conn}
		}
	}
	h.define(s)
	defer h.listen()()
	defer func() {
		for _, p := range h.panels { // or the next script would wait for the servers to notice
			p.send(step{SQL: []string{"ROLLBACK"}})
		}
	}()
	for _, st := range s.Steps {
		outcome := h.take(st)
		h.gatherToken(h.panels[st.Session])
		if outcome == same && !st.onlyReads() && h.panels[st.Session].idle() {
			outcome = h.compareTables()
		}
		if h.outcomes = append(h.outcomes, outcome); outcome == wrong || outcome == unsettled && !st.onlyReads() {
			break
		}
	}
	return h.verdict
}

func (h *sitting) compareTables() string {
	queries := []string{"TABLE p", "TABLE q", "TABLE r", "TABLE log"}
	together := len(queries)
	if h.onReplicas { // which no batch reads
		together = 1
	}
	for batch := range slices.Chunk(queries, together) {
		if rows := h.compare(h.panels[sessions], step{Rule: "query", SQL: batch}); rows == wrong || rows == unsettled {
			return rows
		}
	}
	return same
}

func (h *sitting) define(s script) {
	for i, c := range h.panels[sessions] {
		sql := slices.Concat([]string{"SET LOCAL lock_timeout = 0; DROP SCHEMA IF EXISTS drawn CASCADE; CREATE SCHEMA drawn"}, s.Tables, scriptRules["always"])
		for _, table := range slices.Sorted(maps.Keys(s.Rows)) {
			rows := slices.Clone(s.Rows[table])
			if i == 2 {
				slices.Reverse(rows)
			}
			sql = append(sql, "INSERT INTO "+table+" VALUES "+strings.Join(rows, ", "))
		}
		c.must(strings.Join(sql, ";\n"))
	}
}

func (h *sitting) take(st step) string {
	p := h.panels[st.Session]
	for _, end := range []string{"ROLLBACK TO a", "ROLLBACK"} {
		if p[0].conn.TxStatus() == 'E' && st.Rule != "end" && h.compare(p, step{SQL: []string{end}}) == wrong {
			return wrong
		}
	}
	if outcome := h.giveToken(p); outcome != same {
		return outcome
	}
	switch {
	case st.Rule == "heard":
		return h.compareNotifications()
	case (st.places() || st.Race != nil) && !p.idle():
		return skipped
	case st.places():
		p[0].send(st) // a failure must leave no trace either
		return same
	case st.Race != nil:
		return h.race(p, h.panels[sessions], st)
	}
	return h.compare(p, st)
}

func (h *sitting) compare(p panel, st step) string { return h.judge(p, st, p[0].send(st)) }

// judge has the stock sessions follow the cluster's.
func (h *sitting) judge(p panel, st step, got answer) string {
	if outcome := declined(got); outcome != "" {
		for _, c := range p[1:] {
			c.send(step{SQL: []string{"SELECT 1 / 0"}})
		}
		if p.realign(); got.Code == "40001" {
			p.send(step{SQL: []string{"ROLLBACK"}})
		}
		return outcome
	}
	both := p.askStock(st)
	switch want := both[0]; {
	case !want.equals(both[1]), want.Code == "0A000", want.Code == tableInUse && got.err == nil, want.blamesOldPlan():
		p.realign()
		return unsettled
	case h.mayMissLock(want) && got.err == nil:
		if p.realign(); st.onlyReads() {
			return skipped
		}
		return unsettled
	case want.Code == lockTimeout && got.err != nil && !strings.HasPrefix(got.Code, "XX"): // which would have come after the lock
		return invalid
	case !want.equals(got) || p[0].conn.TxStatus() != p[1].conn.TxStatus():
		h.complaint = fmt.Sprintf("%q\nwant %+v %v\ngot  %+v %v", st.SQL, want, want.err, got, got.err)
		return wrong
	case want.err != nil:
		return invalid
	}
	return same
}

// declined is empty unless the cluster has said that it did nothing.
func declined(got answer) string {
	switch got.Code {
	case "0A000":
		return refused
	case "40001", lockTimeout:
		return notApplied
	}
	return ""
}

// race expects the query to see all of the write or none.
func (h *sitting) race(writer, reader panel, st step) string {
	query := step{Rule: "query", SQL: []string{st.Race.Query}, Extended: st.Extended}
	var wrote, read answer
	held, other := func() { wrote = writer[0].send(st) }, func() { read = reader[0].send(query) }
	if st.Race.HoldsQuery {
		held, other = other, held
	}
	h.overlap(st.Race, held, other)

	before := reader.askStock(query)
	outcome := h.judge(writer, st, wrote)
	after := reader.askStock(query)
	if outcome == wrong || outcome == unsettled || declined(read) != "" || !before[0].equals(before[1]) || !after[0].equals(after[1]) ||
		h.mayMissLock(before[0]) || read.equals(before[0]) || read.equals(after[0]) {
		return outcome
	}
	h.complaint = fmt.Sprintf("%q\nwant %+v\nor   %+v\ngot  %+v", query.SQL, before[0], after[0], read)
	return wrong
}

// overlap runs other while held is at the race's point, or else afterwards. If other has to wait, both go on.
func (h *sitting) overlap(r *race, held, other func()) {
	const patience = 400 * time.Millisecond
	listener, err := net.Listen("unix", r.Point.Socket(h.cluster.StopName()))
	require.NoError(h.t, err)
	heldEnded, otherEnded := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(heldEnded)
		defer func() { _ = listener.Close() }()
		held()
	}()
	hold, err := listener.Accept()
	for n := 0; n < r.N && err == nil; n++ {
		_ = hold.Close()
		hold, err = listener.Accept()
	}
	_ = listener.Close()
	go func() {
		defer close(otherEnded)
		other()
	}()
	if err == nil {
		select {
		case <-otherEnded:
		case <-time.After(patience):
		}
		_ = hold.Close()
	}
	<-heldEnded
	<-otherEnded
}

func (p panel) idle() bool { return p[0].conn.TxStatus() == 'I' }

// realign ends the sessions' blocks, unless they stand alike.
func (p panel) realign() {
	if p[0].conn.TxStatus() != p[1].conn.TxStatus() || p[0].conn.TxStatus() != p[2].conn.TxStatus() {
		p.send(step{SQL: []string{"ROLLBACK"}})
	}
}

// askStock asks in turn, since the commits that notify share one lock across databases, and a wait for it could time out.
func (p panel) askStock(st step) [2]answer { return [2]answer{p[1].send(st), p[2].send(st)} }

func (p panel) send(st step) {
	for _, c := range p {
		c.send(st)
	}
}

func (c client) send(st step) answer { return c.answerTo(st.messages(), st.ordered()) }

// equals allows either of two errors that rows and their locks can raise, since the order in which those are met is open.
func (a answer) equals(b answer) bool {
	byRow := func(code string) bool {
		return slices.ContainsFunc([]string{"21", "22", "23", "42501", "44", lockTimeout, "P0"}, func(class string) bool { return strings.HasPrefix(code, class) })
	}
	a.err, b.err = nil, nil
	return byRow(a.Code) && byRow(b.Code) || assert.ObjectsAreEqual(a, b)
}

// blamesOldPlan is true of PL/pgSQL's error after a column's type has changed. A backend that had not run the function gives none.
func (a answer) blamesOldPlan() bool {
	return a.err != nil && strings.Contains(a.err.Message, "does not match that when preparing the plan")
}

// shrink leaves out steps for as long as what is left goes wrong.
func (j *jury) shrink(s script, v verdict) (script, verdict) {
	s.Steps = s.Steps[:len(v.outcomes)]
	for size := len(s.Steps) / 2; size > 0; size /= 2 {
		for end := len(s.Steps) - 1; end > 0; end = min(end-size, len(s.Steps)-1) {
			shorter := s
			shorter.Steps = slices.Delete(slices.Clone(s.Steps), max(end-size, 0), end)
			if again := j.hear(shorter); again.complaint != "" {
				s, v = shorter, again
				s.Steps = s.Steps[:len(v.outcomes)]
			}
		}
	}
	for i, outcome := range v.outcomes {
		s.Steps[i].Refused = outcome == refused
	}
	return s, v
}
