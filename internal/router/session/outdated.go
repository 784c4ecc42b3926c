package session

import (
	"encoding/binary"
	"slices"

	"zoneproof/internal/router/setting"
)

var (
	// regTypes are written as the name that an object has now, under the search_path of now.
	regTypes = []uint32{24, 2202, 2203, 2204, 2205, 2206, 3734, 3769, 4089, 4096, 4191}

	errOutdated = unsupported("fetching from this cursor after a change of a setting or a name that its rows may show is not supported",
		"Make the change before DECLARE, or declare the cursor again.")
	errFetchInCode = unsupported("code that uses a cursor which it has not opened is not supported while one is held or on several shards",
		"Send FETCH as a statement of its own, or close that cursor first.")
)

func (s *session) hasSpooled() bool {
	return s.kept != nil && slices.ContainsFunc(s.kept.cursors, func(c *cursor) bool { return s.spooled(c.name) == c })
}

// noteOutdated comes before a commit, at which PostgreSQL computes the rest of a held cursor's rows.
func (s *session) noteOutdated() {
	if s.kept != nil {
		for _, c := range s.kept.cursors {
			c.outdated = s.isOutdated(c)
		}
	}
}

// outdateCursors follows DDL, which may rename or redefine what the rows still to come would show.
func (s *session) outdateCursors() {
	if s.kept != nil {
		for _, c := range s.kept.cursors {
			c.outdated = c.outdated || c.unfinished
		}
	}
}

func (s *session) isOutdated(c *cursor) bool {
	return c.outdated || c.unfinished && !slices.Equal(c.settings.List, s.settings.current.List)
}

// checkOutdated refuses rows that PostgreSQL would have computed, or written, after something changed.
func (s *session) checkOutdated(c *cursor) error {
	if s.isOutdated(c) {
		return errOutdated
	}
	if c.version == s.catalog().Version && s.parameter(setting.SearchPath) == s.parameterIn(c.settings, setting.SearchPath) {
		return nil
	}
	for _, column := range columns(c.row) {
		if slices.Contains(regTypes, binary.BigEndian.Uint32(column.typeOID())) {
			return errOutdated
		}
	}
	return nil
}
