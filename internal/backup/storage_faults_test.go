package backup_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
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
	"zoneproof/internal/lab/knownbug"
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
	return expire.Run(t.Context(), from, expire.DefaultKeep, func(int, time.Time) {})
}

func TestExpiryKeepsAMomentThatAllShardsHave(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	sketch(t, to, 0, 2, 0, 30, 10)
	sketch(t, to, 1, 2, 20, 30)
	require.NoError(t, planNewest(t, to))
	require.NoError(t, keepAWeek(t, to))
	knownbug.Expect(t, "expire-removes-the-last-common-moment", planNewest(t, to), "cannot be restored")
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
	err := planNewest(t, backup.Source{Place: place, Key: strings.Join(keys, "\n")})
	for _, key := range keys {
		if err != nil {
			err = planNewest(t, backup.Source{Place: place, Key: key})
		}
	}
	knownbug.Expect(t, "change-of-key-strands-moments", err, "encrypted with another key")
}

func TestAFullBackupMendsAQuietShard(t *testing.T) {
	to := backup.Source{Place: t.TempDir()}
	s, head := sketch(t, to, 0, 1, 0, 3, 1)
	lost := backup.Chunk{To: wal.SegmentBytes, Latest: daysAgo(2).UnixMicro()}
	head.End, head.Next.Previous = lost.To, lost.Name()
	head.Bases[1].Start, head.Bases[1].End = lost.To, lost.To
	require.NoError(t, s.PutHead(t.Context(), head))
	knownbug.Expect(t, "full-backup-mends-no-quiet-shard", planNewest(t, to), lost.Name()+": it is missing")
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
		knownbug.Expect(t, "folder-markers-hide-backups", planNewest(t, to), "head/head: it is missing")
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
		knownbug.Expect(t, "broken-download-ends-a-restore", err, "unexpected EOF")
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
		sketch(t, to, 0, 1, 0, 30, 10)
		full.Store(true)
		knownbug.Expect(t, "expire-cannot-free-a-full-storage", keepAWeek(t, to), "no room is left")
	})
}
