package move

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
)

// upcoming has the statements that a load has not come to.
type upcoming struct {
	read <-chan *statement
	// ended waits for the dump's reader, and gives its error.
	ended func() error
	// Once all have been read ahead, the definitions are in held. The spool has an entry for each statement, and left counts those.
	held    []*statement
	spool   *os.File
	entries *gob.Decoder
	left    int
}

// spooled is a statement with data. It is empty for one that is held.
type spooled struct {
	SQL    string
	Line   int
	Copies bool
	Rows   []byte
}

// next returns nil after the last.
func (u *upcoming) next(ctx context.Context) (*statement, error) {
	if u.left == 0 {
		select {
		case st := <-u.read:
			if st == nil {
				return nil, errors.Join(u.ended(), ctx.Err())
			}
			return st, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	var entry spooled
	if err := u.entries.Decode(&entry); err != nil {
		return nil, fmt.Errorf("read the dump's copy: %w", err)
	}
	st := &statement{sql: entry.SQL, line: entry.Line}
	if u.left--; entry.SQL == "" {
		st, u.held = u.held[0], u.held[1:]
	} else if st.parse(entry.SQL); entry.Copies {
		st.rows = append([]byte{}, entry.Rows...)
	}
	return st, ctx.Err()
}

// definitions reads the dump to its end. The load must stop if it fails.
func (u *upcoming) definitions(ctx context.Context) (_ []*statement, err error) {
	if u.spool != nil {
		return u.held, nil
	}
	if u.spool, err = os.CreateTemp("", "zoneproof-load-"); err == nil {
		err = os.Remove(u.spool.Name())
	}
	entries, count := gob.NewEncoder(u.spool), 0
	for ; err == nil; count++ {
		st, failure := u.next(ctx)
		if failure != nil {
			return nil, failure
		} else if st == nil {
			u.entries, u.left = gob.NewDecoder(u.spool), count
			_, err = u.spool.Seek(0, io.SeekStart)
			return u.held, err
		}
		var entry spooled
		if st.rows != nil || st.tree.GetInsertStmt() != nil {
			entry = spooled{st.sql, st.line, st.rows != nil, st.rows}
		} else {
			u.held = append(u.held, st)
		}
		err = entries.Encode(entry)
	}
	return nil, fmt.Errorf("keep the rest of the dump in TMPDIR: %w", err)
}

func (u *upcoming) close() {
	if u.spool != nil {
		_ = u.spool.Close() // nothing in it is needed any more
	}
}
