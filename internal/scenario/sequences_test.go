package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev"
)

// Each client draws inside a transaction, from a primary whose WAL reaches no replica.
func TestASequenceGivesNoValueTwiceAcrossAFailover(t *testing.T) {
	s := newStage(t, dev.Options{})
	draws := []string{
		"SELECT nextval('plain')",
		"SELECT draw()",
		"INSERT INTO serials DEFAULT VALUES RETURNING id",
		"INSERT INTO identities DEFAULT VALUES; SELECT max(id) FROM identities",
		"UPDATE renewed SET id = DEFAULT RETURNING id",
		"DECLARE c CURSOR FOR SELECT nextval('fetched'); FETCH c",
		"FETCH opened",
	}
	s.near(s.p, `CREATE SEQUENCE plain; CREATE SEQUENCE called; CREATE SEQUENCE fetched; CREATE SEQUENCE referred;
		CREATE FUNCTION draw() RETURNS bigint LANGUAGE sql AS $$SELECT nextval('called')$$;
		CREATE FUNCTION open() RETURNS refcursor LANGUAGE plpgsql AS $$
			DECLARE c refcursor := 'opened'; BEGIN OPEN c FOR SELECT nextval('referred'); RETURN c; END$$;
		CREATE TABLE serials (id serial); CREATE TABLE identities (id int GENERATED ALWAYS AS IDENTITY);
		CREATE TABLE renewed (id serial); INSERT INTO renewed VALUES (0);
		CREATE TABLE reserved (id serial)`)
	const drawLogged = "INSERT INTO reserved DEFAULT VALUES RETURNING id"
	spender := s.near(s.p, drawLogged)
	var clients []*client
	for i := range draws {
		clients = append(clients, s.near(s.p, "BEGIN", "SELECT open()", fmt.Sprintf("UPDATE t SET n = 1 WHERE k = %d", i+1)))
	}
	spender.must("BEGIN")
	// No WAL leaves, but A still answers probes. A cut would end the lease, and so hold back every answer.
	s.Pause(s.b.Name)
	resume := s.stopSenders()
	var first []<-chan answer
	for i, sql := range draws {
		first = append(first, clients[i].send(sql))
	}
	// It uses up the values that are logged already, which need not wait.
	spent := make(chan string, 1)
	go func() {
		last := "0"
		for got := spender.do(drawLogged); got.err == nil; got = spender.do(drawLogged) {
			last = got.value
		}
		t.Log("the last value that came without the gate:", last)
		spent <- last
	}()
	s.awaitBeneath(s.p, "SELECT count(*) FROM pg_sequences WHERE schemaname = 'public' AND sequencename <> 'fetched' AND last_value IS NULL", "0")
	time.Sleep(100 * time.Millisecond) // for answers that don't wait
	s.CutLink(s.p.Name, s.a.Name)
	s.CutLink(s.p.Name, s.b.Name)
	resume()
	s.failOver()
	require.Equal(t, "t", s.near(s.a).must(drawLogged+" > "+<-spent))
	for i, sql := range draws {
		again := s.near(s.a, "BEGIN", "SELECT open()").must(sql)
		if got := <-first[i]; got.err == nil {
			require.NotEqual(t, got.value, again, sql)
		}
	}
}
