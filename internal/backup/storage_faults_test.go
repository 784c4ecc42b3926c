package backup_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/backup"
	"zoneproof/internal/backup/expire"
	"zoneproof/internal/backup/restore"
	"zoneproof/internal/backup/store"
	"zoneproof/internal/backup/store/storetest"
	"zoneproof/internal/wal"
)

func daysAgo(days int) time.Time { return time.Now().AddDate(0, 0, -days) }

// sketch stores as much of a shard's backups as a plan needs. They have no WAL, and their times count days ago.
func sketch(t *testing.T, to backup.Source, shard, shards, through int, bases ...int) (*store.Store, backup.Head) {
	to.Folder = backup.ClusterPrefix + "one"
	s, err := store.Open(to, "one")
	require.NoError(t, err)
	require.NoError(t, s.Prepare(t.Context()))
	head := backup.Head{Lineage: backup.Lineage{Cluster: "one", Key: s.KeyDigest()}, Shards: shards, Since: daysAgo(100), Through: daysAgo(through)}
	head.Span = backup.Span(path.Join(backup.ShardFolder(shard), backup.NameAt(head.Since)))
	for _, days := range bases {
		base := backup.Base{Name: backup.NameAt(daysAgo(days)), Finished: daysAgo(days), Legs: []backup.Leg{{Name: "a", Parts: 1}}}
		head.Bases = append(head.Bases, base)
		require.NoError(t, s.Put(t.Context(), head.Span.Base(base.Name, base.Parts()[0]), []byte("pages"), 0))
	}
	require.NoError(t, s.PutHead(t.Context(), head))
	return s, head
}

func planNewest(t *testing.T, from backup.Source) error {
	_, err := restore.NewPlan(t.Context(), from, time.Time{})
	return err
}

func keepAWeek(t *testing.T, from backup.Source) error {
	return expire.Run(t.Context(), from, expire.DefaultKeep, func(expire.Outcome) {})
}

func TestExpiryKeepsAMomentThatAllShardsHave(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	sketch(t, to, 0, 2, 0, 30, 10)
	sketch(t, to, 1, 2, 20, 30)
	require.NoError(t, planNewest(t, to))
	require.NoError(t, keepAWeek(t, to))
	require.NoError(t, planNewest(t, to))
}

func TestShardsWithDifferentKeysAreRestoredTogether(t *testing.T) {
	place, keys := t.TempDir(), make([]string, 2)
	for shard := range keys {
		to, _ := withKey(t)
		to.Place, keys[shard] = place, to.Key
		sketch(t, to, shard, len(keys), 0, 1)
		_, err := restore.PlanShard(t.Context(), to, shard, time.Time{})
		require.NoError(t, err)
	}
	require.ErrorContains(t, planNewest(t, backup.Source{Place: place, Key: keys[0]}), "encrypted with another key")
	plan, err := restore.NewPlan(t.Context(), backup.Source{Place: place, Key: strings.Join(keys, "\n")}, time.Time{})
	require.NoError(t, err)
	for shard, order := range plan.Orders {
		require.Equal(t, keys[shard], order.From.Key, "a node gets only the key that it needs")
	}
	require.NoError(t, plan.Check(t.Context(), new(atomic.Int64)))
}

func TestAShardWithNoKeyIsRestoredBesideOthersOnlyOnRequest(t *testing.T) {
	to, _ := withKey(t)
	to.Place = t.TempDir()
	sketch(t, to, 0, 2, 0, 1)
	sketch(t, backup.Source{Place: to.Place}, 1, 2, 0, 1)
	require.ErrorContains(t, planNewest(t, to), "it is not encrypted")
	to.Key += "\n" + store.NoKey
	require.NoError(t, planNewest(t, to))
}

func firstPart(head backup.Head, base int) string {
	return head.Span.Base(head.Bases[base].Name, head.Bases[base].Parts()[0])
}

func spoil(t *testing.T, s *store.Store, name string) {
	require.NoError(t, os.WriteFile(s.Locate(name), []byte("noise"), 0o600))
}

func TestAnOlderBaseBackupStandsInForABadOne(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 1, 0, 30, 20, 10)
	require.NoError(t, s.Remove(t.Context(), firstPart(head, 2)))
	spoil(t, s, firstPart(head, 1))
	plan, err := restore.NewPlan(t.Context(), to, time.Time{})
	require.NoError(t, err)
	require.ErrorContains(t, new(restore.Scratch).Verify(t.Context(), plan), firstPart(head, 2)+": it is missing")
	require.NoError(t, plan.Check(t.Context(), new(atomic.Int64)))
	require.Equal(t, head.Bases[0].Name, plan.Orders[0].Head.Bases[0].Name)

	spoil(t, s, firstPart(head, 0))
	require.ErrorContains(t, plan.Check(t.Context(), new(atomic.Int64)), firstPart(head, 0)+": it is damaged")
}

func TestExpiryKeepsTheLastBaseBackupThatIsWhole(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 1, 0, 30, 20, 10)
	require.NoError(t, s.Remove(t.Context(), firstPart(head, 2)))
	require.ErrorContains(t, keepAWeek(t, to), firstPart(head, 2)+": it is missing")
	require.NoFileExists(t, s.Locate(firstPart(head, 0)))
	require.NoError(t, planNewest(t, to))
}

func TestTheShortestKeepLeavesAMoment(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 1, 1, 3, 2)
	head.Bases[1].Finished = head.Through.Add(-backup.Margin * 3 / 2)
	require.NoError(t, s.PutHead(t.Context(), head))
	require.NoError(t, expire.Run(t.Context(), to, time.Millisecond, func(expire.Outcome) {}))
	require.NoError(t, planNewest(t, to))
}

func TestADamagedRecordOfExpiryBlocksNothing(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, _ := sketch(t, to, 0, 1, 0, 30, 10)
	require.NoError(t, keepAWeek(t, to))
	spoil(t, s, backup.ExpiredFile(0))
	require.NoError(t, planNewest(t, to))
	require.NoError(t, keepAWeek(t, to))
	_, err := s.Expired(t.Context(), 0)
	require.NoError(t, err)
}

func TestAnEarlierEpochsHeadStandsInForADamagedOne(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 1, 2, 4)
	spoil(t, s, path.Join(head.Span.Heads(), "0 stray"))
	require.NoError(t, planNewest(t, to))
	spoil(t, s, head.Span.Head(1))
	require.ErrorIs(t, planNewest(t, to), store.ErrDamaged)
	_, err := restore.NewPlan(t.Context(), to, daysAgo(1))
	require.ErrorIs(t, err, store.ErrDamaged)
	_, err = restore.NewPlan(t.Context(), to, daysAgo(3))
	require.NoError(t, err)
}

func TestALostSpanIsMissedUntilItsWitnessIsRemoved(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 1, 2, 4)
	lost := backup.Span(filepath.Join(backup.ShardFolder(0), backup.NameAt(head.Through)))
	require.NoError(t, s.PutWitness(t.Context(), 0, backup.Witness{Span: lost, Epoch: 2}))
	require.ErrorContains(t, planNewest(t, to), lost.Head(2)+": it is missing")
	require.NoError(t, s.Remove(t.Context(), backup.WitnessFile(0)))
	require.NoError(t, planNewest(t, to))
}

func TestAShardsReturnPassesOverNoHeadThatMayHideACommit(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 2, 1, 4)
	head.Next.Prepared = map[string]time.Time{"open": head.Through}
	require.NoError(t, s.PutHead(t.Context(), head))
	_, other := sketch(t, to, 1, 2, 0, 4)
	_, err := restore.PlanReturn(t.Context(), to, 0, 0)
	require.NoError(t, err)
	spoil(t, s, other.Span.Head(0))
	_, err = restore.PlanReturn(t.Context(), to, 0, 0)
	require.ErrorIs(t, err, store.ErrDamaged)
}

// Shard 0's span is one that follows a vouch.
func TestARestoreHasAShardWhoseJoinShard0HasLost(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	sketch(t, to, 0, 2, 0, 1)
	sketch(t, to, 2, 2, 0, 1)
	s, head := sketch(t, to, 1, 2, 0, 1)
	head.Added = []time.Time{daysAgo(200)}
	require.NoError(t, s.PutHead(t.Context(), head))
	plan, err := restore.NewPlan(t.Context(), to, time.Time{})
	require.NoError(t, err)
	require.Len(t, plan.Orders, 3)
}

func TestAFullBackupMendsAQuietShard(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 1, 0, 3, 1)
	lost := backup.Chunk{To: wal.SegmentBytes, Latest: daysAgo(2).UnixMicro()}
	head.End, head.Next.Previous = lost.To, lost.Name()
	head.Bases[1].Start, head.Bases[1].End = lost.To, lost.To
	require.NoError(t, s.PutHead(t.Context(), head))
	require.NoError(t, planNewest(t, to))
}

func TestABucketsQuirksAndFaultsCostNoBackup(t *testing.T) {
	t.Parallel()
	place, err := url.Parse(storetest.Start(t).Place)
	require.NoError(t, err)
	endpoint, err := url.Parse(place.Query().Get("endpoint"))
	require.NoError(t, err)
	server := httputil.NewSingleHostReverseProxy(endpoint)
	// behind returns a folder of the bucket, whose requests a handler gets in the server's stead.
	behind := func(t *testing.T, folder string, handle http.HandlerFunc) backup.Source {
		front := httptest.NewServer(handle)
		t.Cleanup(front.Close)
		return backup.Source{Place: "http://" + place.User.String() + "@" + path.Join(front.Listener.Addr().String(), place.Host, folder)}
	}

	t.Run("an object named like a folder", func(t *testing.T) {
		to := behind(t, "marked", server.ServeHTTP)
		s, head := sketch(t, to, 0, 1, 0, 1)
		require.NoError(t, planNewest(t, to))
		client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(place.User.Username(), storetest.Secret, "")})
		require.NoError(t, err)
		marker := path.Join("marked", s.Source().Folder, head.Span.Heads()) + "/"
		_, err = client.PutObject(t.Context(), place.Host, marker, strings.NewReader(""), 0, minio.PutObjectOptions{})
		require.NoError(t, err)
		require.NoError(t, planNewest(t, to))
	})

	t.Run("a broken download", func(t *testing.T) {
		var broken atomic.Bool
		s, head := sketch(t, behind(t, "broken", func(w http.ResponseWriter, r *http.Request) {
			if r.Method != http.MethodGet || !strings.Contains(r.URL.Path, "/base/") || broken.Swap(true) {
				server.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			w.Header().Set("Content-Length", "100")
			_, _ = io.WriteString(w, "less")
		}), 0, 1, 0, 1)
		_, err := s.Get(t.Context(), head.Span.Base(head.Bases[0].Name, head.Bases[0].Parts()[0]))
		require.NoError(t, err)
	})

	t.Run("no right to write", func(t *testing.T) {
		var barred atomic.Bool
		to := behind(t, "barred", func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut && barred.Load() {
				w.WriteHeader(http.StatusForbidden)
				return
			}
			server.ServeHTTP(w, r)
		})
		s, head := sketch(t, to, 0, 1, 0, 30, 10)
		barred.Store(true)
		require.Error(t, keepAWeek(t, to))
		require.NoError(t, s.RequireParts(t.Context(), head.Span, head.Bases[0]))
	})

	t.Run("no room", func(t *testing.T) {
		var full atomic.Bool
		to := behind(t, "full", func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete {
				full.Store(false)
			}
			if r.Method != http.MethodPut || !full.Load() {
				server.ServeHTTP(w, r)
				return
			}
			http.Error(w, "<Error><Code>StorageFull</Code><Message>no room is left</Message></Error>", http.StatusInsufficientStorage)
		})
		s, head := sketch(t, to, 0, 1, 0, 30, 10)
		full.Store(true)
		require.NoError(t, keepAWeek(t, to))
		expired, err := s.Expired(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, head.Bases[1].Name, expired.Base)
	})
}
