package audit

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// The audit damages files itself, so that it can do the same to any release.

const pageBytes = 8192

func (p process) file(name string) string { return filepath.Join(p.DataDir, "postgres", "data", name) }

// damage kills the episode's node, garbles part of the last of its files that match a pattern, and starts it again.
func (e *episode) damage(ctx context.Context, pattern string, at int64, length int) error {
	if err := e.step(ctx, "kill "+e.node.Name); err != nil {
		return err
	}
	err := os.ErrNotExist
	if files, _ := filepath.Glob(e.node.file(pattern)); len(files) > 0 {
		e.say("garbling %d bytes at %d of %s", length, at, slices.Max(files))
		err = e.garble(slices.Max(files), at, length)
	}
	if err != nil {
		e.miss("%s was not damaged: %v", pattern, err)
	}
	return e.run(ctx, "start "+e.node.Name+"; whole")
}

func (e *episode) garble(path string, at int64, length int) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	part := make([]byte, length)
	if _, err = file.ReadAt(part, at); err == nil {
		for i := range part {
			part[i] ^= byte(1 + e.cluster.random.IntN(255))
		}
		_, err = file.WriteAt(part, at)
	}
	return errors.Join(err, file.Close())
}

// damageWAL changes one byte of what the node has lately stored.
func (e *episode) damageWAL(ctx context.Context) error {
	var position, segmentBytes int64
	err := e.node.ask(ctx, `SELECT (CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::bigint,
		pg_size_bytes(current_setting('wal_segment_size'))`, &position, &segmentBytes)
	if err != nil {
		e.miss("%v", err)
		return nil
	}
	position -= 1 + e.cluster.random.Int64N(pageBytes)
	segment := fmt.Sprintf("pg_wal/????????%08X%08X", position>>32, position&(1<<32-1)/segmentBytes)
	return e.damage(ctx, segment, position%segmentBytes, 1)
}

// damagePage strikes the archive, which nobody writes, so that replaying the WAL won't restore it.
// Clients then read it, until the seat has a good page again.
func (e *episode) damagePage(ctx context.Context) error {
	archive := e.schema + ".archive"
	var path string
	// Until its rows are frozen, a mere read would put the whole page in the WAL.
	err := errors.Join(e.seats[0].do(ctx, "VACUUM FREEZE "+archive), e.seats[0].do(ctx, "CHECKPOINT"), e.step(ctx, "hold"), e.node.do(ctx, "CHECKPOINT"),
		e.node.ask(ctx, "SELECT pg_relation_filepath('"+archive+"')", &path))
	if err != nil {
		e.miss("%v", err)
		return nil
	}
	before, _ := os.Stat(e.node.file(path))
	length := pick(e.cluster.random, []int{1, pageBytes})
	if err := e.damage(ctx, path, int64(pageBytes-length), length); err != nil {
		return err
	}
	if after, _ := os.Stat(e.node.file(path)); os.SameFile(before, after) && e.node.do(ctx, "SELECT * FROM "+archive) == nil {
		e.miss("the WAL has restored the page")
		return nil
	}
	c := e.newClient(trade{name: ofReads})
	defer c.close()
	read := work{"read of a damaged page", func(a *attempt) error { return a.readRow("archive", e.placed["archive"][e.shard][0]) }}
	err = await(ctx, mendLimit, func() error {
		c.close() // so that each router has its turn, and with it the replica of its zone
		c.send(ctx, c.primary(), read)
		c.send(ctx, &c.replica, read)
		return e.node.do(ctx, "SELECT * FROM "+archive)
	})
	if err != nil {
		e.incident(Repairs, "%v after %d bytes of a page were damaged, %v", mendLimit, length, err)
	}
	return e.step(ctx, "whole")
}
