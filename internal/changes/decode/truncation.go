package decode

import (
	"errors"
	"slices"
	"strconv"
)

// Every shard runs a TRUNCATE, but a consumer gets the rows of a reference or an unsharded table from shard 0 alone. The others
// give it a schema line, since seats of earlier releases have a line there, and positions must agree.

// truncation is one whose line waits for any rows of zoneproof.vacant, which follow its statement.
type truncation struct {
	root   *definition
	leaves int
	vacant bool
}

func (t *translator) truncationOf(relid uint32) *truncation {
	root := t.definitions.rootOf(relid)
	if i := slices.IndexFunc(t.truncations, func(other *truncation) bool { return other.root == root }); i >= 0 {
		return t.truncations[i]
	}
	return &truncation{root: root}
}

func (t *translator) truncated(c *cursor) error {
	err := t.tellTruncations()
	count := c.uint32()
	c.byte() // options
	for ; count > 0 && !c.short; count-- {
		if table := t.truncationOf(c.uint32()); table.root != nil {
			if table.leaves++; table.leaves == 1 {
				t.truncations = append(t.truncations, table)
			}
		}
	}
	return err
}

// noteVacant takes a new row of zoneproof.vacant.
func (t *translator) noteVacant(row [][]byte) error {
	if len(row) == 0 {
		return errMalformed
	}
	relid, err := strconv.ParseUint(string(row[0]), 10, 32)
	t.truncationOf(uint32(relid)).vacant = true
	return err
}

// tellTruncations must precede any other line. It tells of a table that lost only some partitions
// as of any other DDL that changed rows, since a copy can't tell which rows those held.
func (t *translator) tellTruncations() (err error) {
	for _, table := range t.truncations {
		root := table.root
		switch err = errors.Join(err, t.release(root)); {
		case table.leaves < len(root.Leaves):
			err = errors.Join(err, t.schema(root.Name, root.public(news{RowsChanged: true})))
		case table.vacant || root.Copy && t.shard != 0:
			err = errors.Join(err, t.schema(root.Name, root.public(news{})))
		default:
			err = errors.Join(err, t.truncate(root.Name))
		}
	}
	t.truncations = nil
	return err
}
