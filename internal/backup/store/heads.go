package store

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"path"
	"slices"
	"strings"

	"zoneproof/internal/backup"
	"zoneproof/internal/wal"
)

// find sets a source's folder. Its place is a cluster's own folder, or holds only one.
func find(ctx context.Context, from backup.Source) (backup.Source, error) {
	s, err := Open(from, "")
	if err != nil || from.Folder != "" {
		return from, err
	}
	names, err := s.Names(ctx, "")
	if err != nil || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, backup.ShardPrefix) }) {
		return from, err
	}
	switch names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, backup.ClusterPrefix) }); len(names) {
	case 0:
		return from, fmt.Errorf("%s holds no backups", s.Locate(""))
	case 1:
		from.Folder = names[0]
		return from, nil
	}
	return from, fmt.Errorf("%s holds the backups of several clusters, so add one of these to its path: %s", s.Locate(""), strings.Join(names, ", "))
}

// Spans lists a shard's, oldest first.
func (s *Store) Spans(ctx context.Context, shard int) (spans []backup.Span, _ error) {
	names, err := s.Names(ctx, backup.ShardFolder(shard))
	for _, name := range names {
		if _, err := backup.TimeOf(name); err == nil {
			spans = append(spans, backup.Span(path.Join(backup.ShardFolder(shard), name)))
		}
	}
	return spans, err
}

// HeadFiles yields the whole names of a span's heads, from the highest epoch down.
func (s *Store) HeadFiles(ctx context.Context, span backup.Span) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for name, err := range s.list(ctx, patience, span.Heads()) {
			if (err != nil || backup.IsHead(name)) && !yield(path.Join(span.Heads(), name), err) {
				return
			}
		}
	}
}

// Head reads that of the highest epoch in a span. With ErrDamaged it returns the highest that is sound, if any.
func (s *Store) Head(ctx context.Context, span backup.Span) (head backup.Head, damage error) {
	for name, err := range s.HeadFiles(ctx, span) {
		if err == nil {
			err = s.getJSON(ctx, name, &head)
		}
		if !errors.Is(err, ErrDamaged) {
			return head, cmp.Or(damage, err)
		}
		damage = cmp.Or(damage, err)
	}
	return head, cmp.Or(damage, s.Blame(span.Heads(), ErrMissing))
}

// findHead tells a span that has lost its head from one that never began, which is what a failed first write can leave.
func (s *Store) findHead(ctx context.Context, span backup.Span) (_ Found, begun bool) {
	head, err := s.Head(ctx, span)
	if head.Span = span; !errors.Is(err, ErrMissing) {
		return Found{head, err}, true
	}
	for _, folder := range []string{span.WAL(""), span.Base()} {
		for _, unlisted := range s.list(ctx, patience, folder) {
			return Found{head, cmp.Or(unlisted, err)}, true
		}
	}
	return Found{}, false
}

// Newest names a shard's last span, even if its head can't be read.
func (s *Store) Newest(ctx context.Context, shard int) (backup.Span, backup.Head, error) {
	spans, err := s.Spans(ctx, shard)
	for _, span := range slices.Backward(spans) {
		if found, begun := s.findHead(ctx, span); begun {
			return span, found.Head, found.Err
		}
	}
	return "", backup.Head{}, cmp.Or(err, s.Blame(backup.ShardFolder(shard), ErrMissing))
}

// HeadOf reads that of one epoch.
func (s *Store) HeadOf(ctx context.Context, span backup.Span, epoch wal.Epoch) (head backup.Head, _ error) {
	err := s.getJSON(ctx, span.Head(epoch), &head)
	return head, err
}

// PutHead replaces that of its epoch.
func (s *Store) PutHead(ctx context.Context, head backup.Head) error {
	return s.putJSON(ctx, head.Span.Head(head.Epoch), head)
}

// PutWitness follows the first PutHead of each span and epoch.
func (s *Store) PutWitness(ctx context.Context, shard int, witness backup.Witness) error {
	return s.putJSON(ctx, backup.WitnessFile(shard), witness)
}

// Expired is zero for a shard of which nothing has.
func (s *Store) Expired(ctx context.Context, shard int) (expired backup.Expired, _ error) {
	if err := s.getJSON(ctx, backup.ExpiredFile(shard), &expired); !errors.Is(err, ErrMissing) {
		return expired, err
	}
	return expired, nil
}

// PutExpired comes before the files are removed, if there is room for it.
func (s *Store) PutExpired(ctx context.Context, shard int, expired backup.Expired) error {
	return s.putJSON(ctx, backup.ExpiredFile(shard), expired)
}

func (s *Store) getJSON(ctx context.Context, name string, into any) error {
	content, err := s.get(ctx, s.seal.plain(), patience, name)
	if err != nil {
		return err
	}
	return s.Blame(name, json.Unmarshal(content, into))
}

func (s *Store) putJSON(ctx context.Context, name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.put(ctx, s.seal.plain(), name, content, 0)
}

// RequireParts names a file of a base backup that is missing.
func (s *Store) RequireParts(ctx context.Context, span backup.Span, base backup.Base) error {
	there := map[string]bool{}
	for name, err := range s.List(ctx, span.Base(base.Name)) {
		if err != nil {
			return err
		}
		there[name] = true
	}
	for _, name := range base.Parts() {
		if !there[name] {
			return s.Blame(span.Base(base.Name, name), ErrMissing)
		}
	}
	return nil
}

// Found is a span's head. With an error it is an earlier one or none, and the span may have had later moments.
type Found struct {
	backup.Head
	Err error
}

// Heads has one at least: that of each of a shard's spans, oldest first, without what has expired.
func (s *Store) Heads(ctx context.Context, shard int) (heads []Found, _ error) {
	// No moment needs either file. The witness is read first, since it is written last.
	var witness backup.Witness
	expired, err := s.Expired(ctx, shard)
	if err == nil || IsBadFile(err) {
		err = s.getJSON(ctx, backup.WitnessFile(shard), &witness)
	}
	if err != nil && !IsBadFile(err) {
		return nil, err
	}
	spans, err := s.Spans(ctx, shard)
	if at, listed := slices.BinarySearch(spans, witness.Span); err == nil && !listed && witness.Span != "" {
		spans = slices.Insert(spans, at, witness.Span)
	}
	for _, span := range spans {
		if span < expired.Span {
			continue
		}
		found, begun := s.findHead(ctx, span)
		if span == witness.Span && found.Err == nil && found.Epoch < witness.Epoch {
			lost := fmt.Errorf("%w (to do without it, remove %s)", ErrMissing, s.Locate(backup.WitnessFile(shard)))
			found.Span, found.Err, begun = span, s.Blame(span.Head(witness.Epoch), lost), true
		}
		if begun {
			heads = append(heads, Found{found.Without(expired), found.Err})
		}
	}
	if err == nil && len(heads) == 0 {
		err = s.Blame(backup.ShardFolder(shard), ErrMissing)
	}
	return heads, err
}

// Shards lists those that have a folder.
func (s *Store) Shards(ctx context.Context) (shards []int, _ error) {
	names, err := s.Names(ctx, "")
	for _, name := range names {
		var shard int
		if _, unnamed := fmt.Sscanf(name, backup.ShardPrefix+"%d", &shard); unnamed == nil && shard >= 0 && name == backup.ShardFolder(shard) {
			shards = append(shards, shard)
		}
	}
	slices.Sort(shards)
	return shards, err
}

// OpenCluster finds a cluster's folder, and counts its founders. The store refuses any other cluster's files.
func OpenCluster(ctx context.Context, from backup.Source) (s *Store, founders int, _ error) {
	from, err := find(ctx, from)
	if err == nil {
		s, err = Open(from, strings.TrimPrefix(from.Folder, backup.ClusterPrefix))
	}
	if err != nil {
		return nil, 0, err
	}
	numbers, err := s.Shards(ctx)
	for _, shard := range numbers {
		heads, unread := s.Heads(ctx, shard)
		for _, head := range slices.Backward(heads) {
			if head.Cluster != "" {
				s.seal.cluster = head.Cluster
				return s, head.Shards, nil
			}
			unread = cmp.Or(unread, head.Err)
		}
		err = cmp.Or(err, unread)
	}
	return nil, 0, cmp.Or(err, fmt.Errorf("%s holds no backups", s.Locate("")))
}

// Source leads Open to this store's folder.
func (s *Store) Source() backup.Source { return s.source }
