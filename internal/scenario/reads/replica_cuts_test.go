package reads

import (
	"bytes"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"zoneproof/internal/lab/knownbug"
)

// sums give numbers that add up to zero, and whether each came from a replica.
var sums = []string{
	"SELECT v, pg_is_in_recovery() FROM purses",
	"SELECT sum(v), bool_and(pg_is_in_recovery()) FROM purses",
	"SELECT v, pg_is_in_recovery() FROM purses WHERE owner = 7",
	"SELECT sum(v), bool_and(pg_is_in_recovery()) FROM purses WHERE owner = 7",
	"SELECT v, pg_is_in_recovery() FROM purses WHERE now() IS NOT NULL ORDER BY k",
	"SELECT (SELECT v FROM purses WHERE k = K0), (SELECT sum(v) FROM purses WHERE k <> K0), (SELECT bool_and(pg_is_in_recovery()) FROM purses)",
	"SELECT p.v, pg_is_in_recovery() FROM pointers JOIN purses p ON p.k = pointers.v",
	"COPY (SELECT v, pg_is_in_recovery() FROM purses) TO STDOUT",
	"COPY purses (v) TO STDOUT",
}

// addUp runs one of them, and ends its block.
func (c *client) addUp(sql string) (total int, onReplicas bool, err error) {
	var answer bytes.Buffer
	if strings.HasPrefix(sql, "COPY") {
		_, err = c.conn.CopyTo(c.t.Context(), &answer, sql)
	} else {
		answer.WriteString(c.ask(sql))
		err = c.err
	}
	c.ask("ROLLBACK")
	for value := range strings.FieldsSeq(answer.String()) {
		number, _ := strconv.Atoi(value)
		total += number
	}
	return total, !strings.Contains(answer.String(), "f"), err
}

// replayOf returns what pauses or resumes a shard's replicas.
func (s *stage) replayOf(shard int) func(action string) {
	replicas := s.Replicas(shard)
	sessions := []*client{s.beneath(replicas[0]), s.beneath(replicas[1])}
	return func(action string) {
		for _, c := range sessions {
			c.do("SELECT pg_wal_replay_" + action + "()")
		}
	}
}

func TestReplicasShowAllOfACommitOrNone(t *testing.T) {
	const transfer = "UPDATE purses SET v = v + CASE k WHEN K0 THEN 1 ELSE -1 END WHERE k IN (K0, K1)"
	openings := []string{"SELECT", "BEGIN READ ONLY; SELECT FROM purses WHERE k = K1"}
	s := newStage(t)
	s.table("purses", "pointers")
	s.must("ALTER TABLE purses ADD owner int DEFAULT 7", "SELECT zoneproof.global_index('purses', 'owner')", "UPDATE pointers SET v = k")

	s.scene("one shard's replicas lag", func(s *stage) {
		writer, replay := s.connect(0), s.replayOf(1)
		for _, opening := range openings {
			for i, sql := range sums {
				reader := s.connect(i%3, fromReplica)
				s.await("replicas to answer "+sql, func() bool {
					reader.do(opening)
					_, onReplicas, err := reader.addUp(sql)
					return onReplicas && err == nil
				})
				reader.do(opening)
				replay("pause")
				writer.do(transfer)
				s.onReplica(i%3, "purses", 0, "").awaitAnswer("SELECT v FROM purses WHERE k = K0", writer.do("SELECT v FROM purses WHERE k = K0"))
				total, _, err := reader.addUp(sql)
				replay("resume")
				assert.NoError(s.t, err, "%s; %s", opening, sql)
				assert.Zero(s.t, total, "%s; %s", opening, sql)
			}
		}
	})
	s.scene("the replicas of an entry's shard lag", func(s *stage) {
		const lookup = "SELECT count(*) FROM purses WHERE owner = K1"
		key := s.must("SELECT min(k) FROM generate_series(1000::bigint, 1100) k WHERE zoneproof.shard_of(k) = 0")
		s.must("INSERT INTO purses VALUES (" + key + ", 0, K1)")
		replay := s.replayOf(1)
		defer replay("resume")
		time.Sleep(2 * time.Second) // for the router to forget the last scene
		reader, writer := s.onReplica(0, "purses", 0, "BEGIN READ ONLY"), s.connect(0)
		replay("pause")
		writer.do("UPDATE pointers SET v = v WHERE k = K1")
		time.Sleep(300 * time.Millisecond)
		writer.do(transfer)
		reader.do(lookup)
	})
	s.scene("a block that needs its backends", func(s *stage) {
		replay := s.replayOf(1)
		defer replay("resume")
		reader, writer := s.connect(0, fromReplica), s.connect(0)
		s.await("a block to begin on replicas", func() bool {
			reader.do("ROLLBACK; BEGIN READ ONLY")
			return reader.ask("DECLARE c CURSOR FOR SELECT FROM purses WHERE k = K1; SELECT bool_and(pg_is_in_recovery()) FROM purses") == "t"
		})
		replay("pause")
		writer.do(transfer)
		s.onReplica(0, "purses", 0, "").awaitAnswer("SELECT v FROM purses WHERE k = K0", writer.do("SELECT v FROM purses WHERE k = K0"))
		_, _, err := reader.addUp(sums[1])
		knownbug.Expect(s.t, "replicas-show-half-a-transfer", err, notApplied)
	})
	s.scene("transfers come in bursts", func(s *stage) {
		writer, end := s.connect(0), time.Now().Add(6*time.Second)
		var readers sync.WaitGroup
		defer readers.Wait()
		for i, sql := range sums {
			reader := s.connect(i%3, fromReplica)
			readers.Go(func() {
				for turn := 0; time.Now().Before(end); turn++ {
					reader.ask(openings[turn%2])
					if total, _, err := reader.addUp(sql); turn%2 == 1 && err != nil {
						assert.ErrorContains(s.t, err, notApplied, sql)
					} else if !assert.NoError(s.t, err, sql) || !assert.Zero(s.t, total, sql) {
						return
					}
				}
			})
		}
		for pause := time.Millisecond; time.Now().Before(end); pause = pause * 3 % time.Second {
			writer.do(transfer)
			time.Sleep(pause)
		}
	})
}
