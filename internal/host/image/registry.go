// Package image packs the zoneproof binary into OCI images, and keeps a machine's
// cache of them. No container engine is involved: a host runs the binary itself.
//
// An image is named by its digest, as "repository@sha256:…". Every blob is
// checked against that digest, so nothing rests on where it came from.
package image

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/netip"
	"net/url"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/v1/remote"
)

// Registry reaches the registry that an image's name begins with. It logs in
// with what Docker's config.json holds for that registry, if anything.
type Registry struct {
	// Insecure allows plain HTTP. Loopback and private addresses need no leave.
	Insecure bool
}

func (r Registry) parse(reference string) (name.Reference, error) {
	options := []name.Option{name.WithDefaultRegistry("")}
	if r.Insecure || onLoopback(reference) {
		options = append(options, name.Insecure)
	}
	parsed, err := name.ParseReference(reference, options...)
	if err != nil || parsed.Context().RegistryStr() == "" {
		return nil, fmt.Errorf("image %q: write REGISTRY/REPOSITORY:TAG, such as registry.example.com/zoneproof:v2", reference)
	}
	return parsed, nil
}

func onLoopback(reference string) bool {
	u, err := url.Parse("//" + reference)
	if err != nil {
		return false
	}
	address, err := netip.ParseAddr(u.Hostname())
	return err == nil && address.IsLoopback()
}

func remoteOptions(ctx context.Context) []remote.Option {
	return []remote.Option{remote.WithContext(ctx), remote.WithAuthFromKeychain(authn.DefaultKeychain)}
}

// Pin returns the name by digest of what a tag points to now. A name that has a
// digest already is only checked, so it needs no registry.
func (r Registry) Pin(ctx context.Context, reference string) (string, error) {
	parsed, err := r.parse(reference)
	if err != nil {
		return "", err
	}
	if digest, pinned := parsed.(name.Digest); pinned {
		return parsed.Context().Digest(digest.DigestStr()).Name(), nil
	}
	found, err := remote.Get(parsed, remoteOptions(ctx)...)
	if err != nil {
		return "", fmt.Errorf("look up %s: %w", reference, err)
	}
	return parsed.Context().Digest(found.Digest.String()).Name(), nil
}

// Open implements Source.
func (r Registry) Open(ctx context.Context, blob Blob) (io.ReadCloser, error) {
	parsed, err := r.parse(blob.Image)
	if err != nil {
		return nil, err
	}
	wanted := parsed.Context().Digest(blob.Digest)
	if blob.Manifest {
		found, err := remote.Get(wanted, remoteOptions(ctx)...)
		if err != nil {
			return nil, err
		}
		return io.NopCloser(bytes.NewReader(found.Manifest)), nil
	}
	layer, err := remote.Layer(wanted, remoteOptions(ctx)...)
	if err != nil {
		return nil, err
	}
	return layer.Compressed()
}
