package execute

import (
	"fmt"
	"slices"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// helpersRevision is the first of the shards' SQL that has zoneproof.draw,
// zoneproof.retry_batch and the domain that rejects time words.
const helpersRevision = 3

// haveHelpers reports whether all of some shards have that revision. An upgrade migrates each by itself, and
// the catalog has the highest revision of any. No migration is undone, so a session remembers each yes.
func (s *Session) haveHelpers(under *catalog.Catalog, shards []int) (bool, error) {
	unknown := slices.DeleteFunc(slices.Clone(shards), func(shard int) bool { return slices.Contains(s.migrated, shard) })
	if under.Revision < helpersRevision || len(unknown) == 0 {
		return len(unknown) == 0, nil
	}
	answers := make([]pgmsg.Answers, len(unknown))
	err := s.co.Run(txn.Fan{Shards: unknown, Request: func(shard int) txn.Request {
		return txn.Request{
			Steps: []wire.Step{{Op: wire.Query, SQL: txn.RevisionSQL}}, Sink: &answers[slices.Index(unknown, shard)],
			Catalog: under, Scope: wire.ManyShards, Outside: true, End: wire.Rollback,
		}
	}})
	if err != nil {
		return false, err
	}
	for i, answer := range answers {
		var revision int
		if _, _ = fmt.Sscanf(string(answer.First()), "revision %d", &revision); revision < helpersRevision { // the first has no comment
			return false, nil
		}
		s.migrated = append(s.migrated, unknown[i])
	}
	return true, nil
}
