package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

var errAdopted = errors.New("another router has come first")

// repeatSteps stores the rows of lost steps again, from the pieces that a router has staged. It returns the tenure that the shard then has.
func (s *session) repeatSteps(ctx context.Context, tenure owners.Tenure, lost []wire.Consignment, final []owners.Holding) (owners.Tenure, error) {
	if len(lost) == 0 {
		return tenure, nil
	}
	if _, err := s.findTables(ctx); err != nil {
		return 0, err
	}
	if err := s.makeRunners(ctx); err != nil {
		return 0, err
	}
	unswept := owners.Range{Last: math.MaxUint64}
	for i, step := range lost {
		if err := s.giveUp(ctx, outdated(unswept, final[step.To].Ranges, lost[i:]), final[step.To].Tenure, tenure); err != nil {
			return 0, err
		}
		if err := s.beginStep(ctx, fmt.Sprintf("zoneproof.repeat_step(%d, %d, %d, %d, %d)", step.Tenure, tenure, step.From, step.Slice.First, step.Slice.Last)); err != nil {
			return 0, err
		}
		if err := s.storeAgain(ctx, step); err != nil {
			return 0, fmt.Errorf("store the rows from shard %d: %w", step.From, err)
		}
		tenure, unswept = step.Tenure, step.Slice
	}
	return tenure, s.finish(ctx)
}

// outdated returns those of some hashes that the shard went on to give away: it ends without them, or a coming step brings them back.
// Their rows must be gone before a step is repeated, or their unique values could displace its rows.
func outdated(hashes owners.Range, final []owners.Range, coming []wire.Consignment) []owners.Range {
	all := []owners.Range{hashes}
	kept := owners.Except(all, owners.Except(all, final))
	for _, step := range coming {
		kept = owners.Except(kept, []owners.Range{step.Slice})
	}
	return owners.Except(all, kept)
}

// giveUp deletes the rows of some hashes, in the step that takes the shard to its final tenure.
func (s *session) giveUp(ctx context.Context, ranges []owners.Range, final, former owners.Tenure) error {
	if len(ranges) == 0 {
		return nil
	}
	if err := s.beginStep(ctx, fmt.Sprintf("zoneproof.begin_giving_up(%d, %d)", final, former)); err != nil {
		return err
	}
	var bounds []string
	for _, r := range ranges {
		bounds = append(bounds, fmt.Sprintf(`'\x%016x', '\x%016x00'`, r.First, r.Last)) // the ninth byte puts the bound just past the last hash
	}
	return s.deleteWhere(ctx, func(hash string) string {
		return fmt.Sprintf("width_bucket(%s, ARRAY[%s]::bytea[]) %% 2 = 1", hash, strings.Join(bounds, ", "))
	})
}

// beginStep takes a call that tells the change stream of one, and is true if the shard is still in doubt.
func (s *session) beginStep(ctx context.Context, call string) error {
	if err := s.write(ctx, ""); err != nil {
		return err
	}
	switch doubted, err := s.value(ctx, "SELECT "+call); {
	case err != nil:
		return err
	case doubted != "t":
		return errAdopted
	}
	return s.recount(ctx, "")
}

func (s *session) storeAgain(ctx context.Context, step wire.Consignment) error {
	var shapes []shape
	listed, err := s.stagedPiece(ctx, step, 0)
	if err == nil {
		err = json.Unmarshal(listed, &shapes)
	}
	t := newTaker(s, step.Slice)
	t.displaced = &displaced{step.Tenure, map[uint32]bool{}}
	t.find = func(number uint32) (*table, error) {
		sent := shapes[number]
		i := slices.IndexFunc(s.tables, func(own table) bool { return sent == shape{own.Name, own.Columns} })
		if i < 0 {
			return nil, lastingError(fmt.Sprintf("it has no sharded table %s (%s), so repeat the DDL that it has lost until it does", sent.Name, sent.Columns))
		}
		return &s.tables[i], s.requireAsAt(ctx, step, &s.tables[i])
	}
	for number := 1; number < step.Pieces && err == nil; number++ {
		var data []byte
		if data, err = s.stagedPiece(ctx, step, number); err == nil {
			_, err = t.put(ctx, data) // the step wrote other shards' entries, and the vouch has marked this one's as lost
		}
	}
	return err
}

// requireAsAt fails unless a table has had just the DDL that came before a step. Otherwise some would change the step's rows twice, or miss them.
// Later DDL will do only if it has changed nothing that the rows' text depends on since the doubt began.
func (s *session) requireAsAt(ctx context.Context, step wire.Consignment, t *table) error {
	facts, err := s.first(ctx, fmt.Sprintf(`SELECT version, EXISTS (
		SELECT FROM zoneproof.map_doubts AS doubt, zoneproof.authors_of_shape(%d) AS author WHERE age(author) BETWEEN 0 AND age(doubt.xmin)) FROM zoneproof.ddl`, t.OID))
	if err != nil {
		return err
	}
	switch version := integer(facts[0]); {
	case version < step.Version:
		return lastingError(fmt.Sprintf("it lacks DDL: they moved at version %d of the catalog, and it has %d, so repeat the DDL that it has lost", step.Version, version))
	case version > step.Version && facts[1] == "t":
		return lastingError(fmt.Sprintf("DDL may have changed %s since they moved: to take them as they were, run UPDATE zoneproof.consignments SET version = %d WHERE version = %d AND target = %d on their source's primary",
			t.Name, version, step.Version, step.To))
	}
	return nil
}

func (s *session) stagedPiece(ctx context.Context, step wire.Consignment, number int) ([]byte, error) {
	result := s.conn.ExecParams(ctx, fmt.Sprintf("SELECT data FROM zoneproof.consigned_pieces WHERE source = %d AND id = '%d' AND number = %d", step.From, step.ID, number),
		nil, nil, nil, []int16{1}).Read()
	if len(result.Rows) == 0 {
		return nil, errors.Join(lastingError("a piece of them has not come"), result.Err)
	}
	return result.Rows[0][0], result.Err
}
