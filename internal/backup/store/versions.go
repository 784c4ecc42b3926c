package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"zoneproof/internal/backup"
)

// ErrKeepsVersions says that a bucket doesn't let these credentials see or remove old versions.
var ErrKeepsVersions = errors.New("the bucket refuses to list or remove old versions")

// RemoveVersions frees what a versioned bucket has only hidden in a shard's folder since before the horizon: removed files, and
// what a later head has replaced. Nodes can't remove a file, so one that a node has overwritten keeps its versions until it expires.
func (s *Store) RemoveVersions(ctx context.Context, shard int, horizon time.Time) (count int, _ error) {
	b, ok := s.medium.(*bucket)
	if !ok {
		return 0, nil
	}
	var hidden, markers []minio.ObjectInfo
	folder := backup.ShardFolder(shard)
	err := s.within(ctx, longestRead, folder, func(ctx context.Context, whole string) (err error) {
		hidden, markers, err = b.oldVersions(ctx, whole, horizon)
		return err
	})
	// A marker goes last, or its file would come back.
	const perRequest = 1000
	for _, versions := range slices.Concat(slices.Collect(slices.Chunk(hidden, perRequest)), slices.Collect(slices.Chunk(markers, perRequest))) {
		if err == nil {
			err = s.within(ctx, longestRead, folder, func(ctx context.Context, _ string) error { return b.removeVersions(ctx, versions) })
		}
	}
	if response, _ := errors.AsType[minio.ErrorResponse](err); response.Code == minio.AccessDenied || response.StatusCode == http.StatusNotImplemented {
		return 0, fmt.Errorf("%w: %w", ErrKeepsVersions, err)
	}
	return len(hidden), err
}

// oldVersions lists those that may go, and the markers that will then hide nothing.
func (b *bucket) oldVersions(ctx context.Context, folder string, horizon time.Time) (hidden, markers []minio.ObjectInfo, _ error) {
	if versioning, err := b.client.GetBucketVersioning(ctx, b.name); err != nil || versioning.Status == "" {
		return nil, nil, err
	}
	var newer minio.ObjectInfo // a file's versions come newest first
	var removed bool
	for version := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.within(folder), Recursive: true, WithVersions: true}) {
		name := minio.ObjectInfo{Key: version.Key, VersionID: version.VersionID}
		switch {
		case version.Err != nil:
			return nil, nil, version.Err
		case version.IsLatest || version.Key != newer.Key:
			if removed = version.IsLatest && version.IsDeleteMarker && version.LastModified.Before(horizon); removed {
				markers = append(markers, name)
			}
		case removed || isRewritten(version.Key) && newer.LastModified.Before(horizon):
			hidden = append(hidden, name)
		}
		newer = version
	}
	return hidden, markers, ctx.Err()
}

// isRewritten says whether a file is stored again and again under its name.
func isRewritten(key string) bool {
	folder, name := path.Split(key)
	return path.Base(folder) == backup.Span("").Heads() || name == path.Base(backup.WitnessFile(0)) || name == path.Base(backup.ExpiredFile(0))
}

func (b *bucket) removeVersions(ctx context.Context, versions []minio.ObjectInfo) error {
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, slices.Values(versions), minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil {
			return result.Err
		}
	}
	return ctx.Err()
}
