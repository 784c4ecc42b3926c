package ddl

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// Each shard numbers its own global indexes and spanning constraints, and rules 21 and 37 need all to number them alike.
// So no DDL commits on a table whose ids differ.

// meaning is what an id stands for on some shard.
type meaning struct {
	Table, Kind, What string
	ID                int
}

// numbered is one shard's account of an id.
type numbered struct {
	meaning
	// Index names a partial unique index, while that is valid.
	Index string
	// Lapsed says that DROP INDEX CONCURRENTLY has taken a unique index from the shard.
	Lapsed bool
}

// numbering is what the shards' accounts have in common.
type numbering struct {
	// differing are the tables on whose ids they disagree.
	differing []string
	// indexes and uniques are the ids on which they agree, and lapsed the unique indexes that all have lost.
	indexes, uniques, lapsed []int
}

func compareNumbers(shards [][]numbered) (n numbering) {
	accounts := map[meaning][]numbered{}
	for _, one := range slices.Concat(shards...) {
		accounts[one.meaning] = append(accounts[one.meaning], one)
	}
	for m, all := range accounts {
		names, lapsed := map[string]bool{}, true
		for _, one := range all {
			names[one.Index], lapsed = true, lapsed && one.Lapsed
		}
		switch delete(names, ""); {
		case len(all) != len(shards) || len(names) > 1:
			n.differing = append(n.differing, m.Table)
		case lapsed:
			n.lapsed = append(n.lapsed, m.ID)
		case m.Kind == "index":
			n.indexes = append(n.indexes, m.ID)
		case m.Kind == "unique":
			n.uniques = append(n.uniques, m.ID)
		}
	}
	slices.Sort(n.differing)
	n.differing = slices.Compact(n.differing)
	return n
}

const numberingSQL = "SELECT zoneproof.numbering()"

func (a agreement) readNumbering() (numbering, error) {
	documents, err := a.askEach(numberingSQL)
	shards := make([][]numbered, len(documents))
	for i := 0; i < len(shards) && err == nil; i++ {
		err = json.Unmarshal([]byte(documents[i]), &shards[i])
	}
	return compareNumbers(shards), err
}

// alignIDs follows DDL that every shard has run. It only warns of a table that the transaction has left alone,
// which may be another role's, and may have duplicates that someone must mend first.
func (a agreement) alignIDs() error {
	n, err := a.readNumbering()
	if err != nil {
		return err
	}
	for _, table := range n.differing {
		altered, err := a.askEach("SELECT zoneproof.has_altered(" + pgsql.Literal(table) + ")")
		if err != nil {
			return err
		}
		if !slices.Contains(altered, "t") {
			warning := pgmsg.NewError(codeNotBuilt, "the shards number the indexes of %s differently, so it may take duplicates, and lookups may miss its rows", table)
			warning.Hint = "Run zoneproof.check_constraints on it."
			a.Out.Warn(warning)
		} else if err := a.renumber(table, n); err != nil {
			return err
		}
	}
	if len(n.lapsed) == 0 {
		return nil
	}
	return a.define("SELECT zoneproof.retire_uniques(" + integers(n.lapsed) + ")")
}

// renumber leaves obligations, by which the table's rows are checked.
func (a agreement) renumber(table string, kept numbering) error {
	highest, err := a.askEach("SELECT zoneproof.highest_id()")
	if err != nil {
		return err
	}
	if err := a.define(fmt.Sprintf("SELECT zoneproof.renumber(%s, GREATEST(%s), %s, %s), zoneproof.repair_tables()",
		pgsql.Literal(table), strings.Join(highest, ", "), integers(kept.indexes), integers(kept.uniques))); err != nil {
		return err
	}
	n, err := a.readNumbering()
	if err == nil && slices.Contains(n.differing, table) {
		return pgmsg.NewError(codeNotBuilt, "the shards differ in the constraints of %s: finish any DROP INDEX CONCURRENTLY on it first", table)
	}
	return err
}

// define adds a statement to the transaction's DDL.
func (a agreement) define(sql string) error {
	step := txn.OwnStep(sql)
	step.Flags |= wire.DDL | wire.Writes
	return a.Co.Run(txn.Fan{Shards: a.Tx.Shards(), Request: func(int) txn.Request {
		return txn.Request{Steps: []wire.Step{step}, Scope: wire.ManyShards, Sink: new(pgmsg.Answers)}
	}})
}

func integers(list []int) string {
	items := make([]string, len(list))
	for i, n := range list {
		items[i] = strconv.Itoa(n)
	}
	return "'{" + strings.Join(items, ",") + "}'"
}
