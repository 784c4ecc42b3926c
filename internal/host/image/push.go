package image

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
)

// Push packs a binary into an image for Linux on the architecture, uploads it
// under a tag, and returns its name by digest. The same binary always gives the
// same digest.
func (r Registry) Push(ctx context.Context, reference, binary, architecture string) (string, error) {
	tag, err := r.parse(reference)
	if err != nil {
		return "", err
	}
	built, err := build(binary, architecture)
	if err != nil {
		return "", fmt.Errorf("pack %s: %w", binary, err)
	}
	if err := remote.Write(tag, built, remoteOptions(ctx)...); err != nil {
		return "", fmt.Errorf("push %s: %w", reference, err)
	}
	digest, err := built.Digest()
	return tag.Context().Digest(digest.String()).Name(), err
}

func build(binary, architecture string) (v1.Image, error) {
	layer, err := pack(binary)
	if err != nil {
		return nil, err
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{
		OS: "linux", Architecture: architecture, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{Entrypoint: []string{ProgramPath}},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

func pack(binary string) (v1.Layer, error) {
	program, err := os.ReadFile(binary)
	if err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	compressed, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	archive := tar.NewWriter(compressed)
	if err := archive.WriteHeader(&tar.Header{Name: ProgramPath[1:], Mode: 0o755, Size: int64(len(program))}); err != nil {
		return nil, err
	}
	_, err = archive.Write(program)
	if err := errors.Join(err, archive.Close(), compressed.Close()); err != nil {
		return nil, err
	}
	return tarball.LayerFromOpener(func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(packed.Bytes())), nil
	}, tarball.WithMediaType(types.OCILayer))
}
