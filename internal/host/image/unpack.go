package image

import (
	"archive/tar"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"runtime"
	"slices"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// ProgramPath is where an image holds the binary. Nothing else is unpacked, and
// no name in an image becomes a path on the machine.
const ProgramPath = "/usr/local/bin/zoneproof"

const maxLayers = 128

// ErrUnusable says that an image is wrong in itself, whichever source it came from.
var ErrUnusable = errors.New("the image is unusable")

// manifest has the fields of an image's manifest, and of an index of several.
type manifest struct {
	Layers    []v1.Descriptor `json:"layers"`
	Manifests []v1.Descriptor `json:"manifests"`
}

func (c *Cache) manifest(ctx context.Context, image, digest string, source Source) (m manifest, _ error) {
	file, err := c.obtain(ctx, Blob{Image: image, Digest: digest, Manifest: true}, maxManifestBytes, source)
	if err != nil {
		return m, err
	}
	encoded, err := os.ReadFile(file)
	if err != nil {
		return m, err
	}
	if err := json.Unmarshal(encoded, &m); err != nil {
		return m, fmt.Errorf("%w: its manifest is invalid: %w", ErrUnusable, err)
	}
	return m, nil
}

// layers returns the files of an image's layers for this machine, topmost first,
// once all of them match their digests.
func (c *Cache) layers(ctx context.Context, image string, source Source) (files []string, _ error) {
	m, err := c.manifest(ctx, image, digestOf(image), source)
	if err == nil && len(m.Manifests) > 0 {
		ours := v1.Platform{OS: "linux", Architecture: runtime.GOARCH}
		i := slices.IndexFunc(m.Manifests, func(d v1.Descriptor) bool { return d.Platform != nil && d.Platform.Satisfies(ours) })
		if i < 0 {
			return nil, fmt.Errorf("%w: it has nothing for %s", ErrUnusable, ours)
		}
		m, err = c.manifest(ctx, image, m.Manifests[i].Digest.String(), source)
	}
	if err != nil {
		return nil, err
	}
	room := int64(maxImageBytes)
	for _, layer := range slices.Backward(m.Layers) {
		if room -= layer.Size; layer.Size < 0 || room < 0 || len(m.Layers) > maxLayers {
			return nil, fmt.Errorf("%w: it is past the limit of %d layers or %d MiB", ErrUnusable, maxLayers, maxImageBytes>>20)
		}
		file, err := c.obtain(ctx, Blob{Image: image, Digest: layer.Digest.String()}, layer.Size, source)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	return files, nil
}

// unpack saves the binary of the topmost layer that has one, and returns its digest.
func unpack(layers []string, program string) (string, error) {
	for _, layer := range layers {
		if digest, err := unpackLayer(layer, program); digest != "" || err != nil {
			return digest, err
		}
	}
	return "", errNoProgram
}

var errNoProgram = fmt.Errorf("%w: it has no regular file %s; zoneproof image push makes one that does", ErrUnusable, ProgramPath)

// unpackLayer returns no digest if the layer says nothing of the binary.
func unpackLayer(file, program string) (string, error) {
	layer, err := tarball.LayerFromFile(file)
	if err != nil {
		return "", err
	}
	content, err := layer.Uncompressed()
	if err != nil {
		return "", err
	}
	defer func() { _ = content.Close() }() // it is only read
	whiteout := path.Join(path.Dir(ProgramPath), ".wh."+path.Base(ProgramPath))
	for archive := tar.NewReader(io.LimitReader(content, maxImageBytes)); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return "", nil
		}
		if err != nil {
			return "", fmt.Errorf("%w: a layer is no tar archive of at most %d MiB: %w", ErrUnusable, maxImageBytes>>20, err)
		}
		switch name := path.Join("/", header.Name); {
		case name == ProgramPath && header.Typeflag == tar.TypeReg && header.Size <= maxImageBytes:
			return save(program, 0o700, archive, "")
		case name == ProgramPath, name == whiteout:
			return "", errNoProgram
		}
	}
}
