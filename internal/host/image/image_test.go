package image

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/static"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/registry"
)

// serve runs the registry of dev up, and returns a repository in it.
func serve(t *testing.T, dir string) string {
	handler, err := registry.Open(dir, slog.Default())
	require.NoError(t, err)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String() + "/zoneproof"
}

func push(t *testing.T, reference, content string) string {
	binary := filepath.Join(t.TempDir(), "zoneproof")
	require.NoError(t, os.WriteFile(binary, []byte(content), 0o600))
	pinned, err := Registry{}.Push(t.Context(), reference, binary, runtime.GOARCH)
	require.NoError(t, err)
	return pinned
}

// fetch returns the content of an image's binary.
func fetch(t *testing.T, cache *Cache, image string, sources ...Source) (string, error) {
	program, err := cache.Fetch(t.Context(), image, sources...)
	if err != nil {
		return "", err
	}
	content, err := os.ReadFile(program)
	return string(content), err
}

func requireBinary(t *testing.T, want string, cache *Cache, image string, sources ...Source) {
	t.Helper()
	got, err := fetch(t, cache, image, sources...)
	require.NoError(t, err)
	require.Equal(t, want, got)
}

func TestDebiansRegistry(t *testing.T) {
	find := exec.Command("../../../scripts/registry-bin")
	find.Stderr = t.Output()
	program, err := find.Output()
	if _, missing := exec.LookPath("apt-get"); err != nil && missing != nil {
		t.Skip("this is no Debian, and docker-registry is not on PATH")
	}
	require.NoError(t, err)
	free, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, free.Close())
	dir, address := t.TempDir(), free.Addr().String()
	settings := fmt.Sprintf("version: 0.1\nstorage: {filesystem: {rootdirectory: %q}}\nhttp: {addr: %q}\n", dir, address)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "config.yml"), []byte(settings), 0o600))
	server := exec.CommandContext(t.Context(), strings.TrimSpace(string(program)), "serve", filepath.Join(dir, "config.yml"))
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	require.Eventually(t, func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	}, time.Minute, 20*time.Millisecond)

	one, two := push(t, address+"/zoneproof:v1", "one"), push(t, address+"/zoneproof:v2", "two")
	assert.Equal(t, one, push(t, address+"/zoneproof:again", "one"))
	pinned, err := Registry{}.Pin(t.Context(), address+"/zoneproof:v1")
	require.NoError(t, err)
	assert.Equal(t, one, pinned)
	cache, peer := NewCache(t.TempDir()), NewCache(t.TempDir())
	requireBinary(t, "one", cache, one, Registry{})
	requireBinary(t, "two", peer, two, Registry{})

	require.NoError(t, server.Process.Signal(syscall.SIGSTOP))
	cache.patience = 500 * time.Millisecond
	requireBinary(t, "one", cache, one, Registry{})
	_, err = fetch(t, cache, two, Registry{})
	require.ErrorIs(t, err, errStalled)
	requireBinary(t, "two", cache, two, Registry{}, peer)
}

func TestTheDevRegistryKeepsImagesThroughARestart(t *testing.T) {
	dir := t.TempDir()
	push(t, serve(t, dir)+":v1", "one")
	pinned, err := Registry{}.Pin(t.Context(), serve(t, dir)+":v1")
	require.NoError(t, err)
	requireBinary(t, "one", NewCache(t.TempDir()), pinned, Registry{})
}

func TestANameMustHaveARegistry(t *testing.T) {
	for _, reference := range []string{"", "zoneproof:v1", "team/zoneproof:v1", "127.0.0.1:1/Zone proof", "127.0.0.1:1/z@sha256:00"} {
		_, err := Registry{}.parse(reference)
		assert.ErrorContains(t, err, "write REGISTRY/REPOSITORY:TAG", reference)
	}
}

func TestAnyOneDamagedFileIsSurvivedAndRepaired(t *testing.T) {
	image, cache := push(t, serve(t, t.TempDir())+":v1", "one"), NewCache(t.TempDir())
	requireBinary(t, "one", cache, image, Registry{})
	files, err := filepath.Glob(filepath.Join(cache.dir, "*", "*"))
	require.NoError(t, err)
	require.Len(t, files, 4) // manifest, layer, binary and record
	for _, file := range files {
		intact, err := os.ReadFile(file)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(file, []byte("rot"), 0o600))
		program, err := cache.Program(image)
		require.NoError(t, err)
		content, err := os.ReadFile(program)
		require.NoError(t, err)
		assert.Equal(t, "one", string(content))

		requireBinary(t, "one", cache, image, Registry{})
		repaired, err := os.ReadFile(file)
		require.NoError(t, err)
		assert.Equal(t, intact, repaired)
	}
	for _, file := range files {
		require.NoError(t, os.WriteFile(file, []byte("rot"), 0o600))
	}
	_, err = cache.Program(image)
	assert.ErrorContains(t, err, "does not match its digest")
}

// endless answers every request with more than any blob holds.
type endless struct{}

func (e endless) Open(context.Context, Blob) (io.ReadCloser, error) { return io.NopCloser(e), nil }
func (endless) Read(p []byte) (int, error)                          { return len(p), nil }

func TestNothingOfAWrongAnswerIsKept(t *testing.T) {
	image, cache := push(t, serve(t, t.TempDir())+":v1", "one"), NewCache(t.TempDir())
	_, err := fetch(t, cache, image, endless{})
	require.ErrorContains(t, err, "does not match that digest")
	folder, err := cache.folder(image)
	require.NoError(t, err)
	left, err := os.ReadDir(folder)
	require.NoError(t, err)
	assert.Empty(t, left)
	requireBinary(t, "one", cache, image, endless{}, Registry{})

	_, err = cache.Open(t.Context(), Blob{Image: image, Digest: "sha256:../" + recordFile})
	assert.ErrorContains(t, err, "not a SHA-256 digest")
}

func TestPruneKeepsOnlyWhatIsNamed(t *testing.T) {
	repository, cache := serve(t, t.TempDir()), NewCache(t.TempDir())
	one, two := push(t, repository+":v1", "one"), push(t, repository+":v2", "two")
	requireBinary(t, "one", cache, one, Registry{})
	requireBinary(t, "two", cache, two, Registry{})
	folder, err := cache.folder(two)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(folder, ".zoneproof123"), nil, 0o600))

	require.NoError(t, cache.Prune([]string{"", two}))
	requireBinary(t, "two", cache, two)
	assert.NoFileExists(t, filepath.Join(folder, ".zoneproof123"))
	_, err = cache.Program(one)
	assert.ErrorIs(t, err, os.ErrNotExist)
}

// layered makes an image as another tool might. Each file has a layer of its own,
// and holds its place in the list.
func layered(t *testing.T, files ...tar.Header) v1.Image {
	image := empty.Image
	for i, header := range files {
		var layer bytes.Buffer
		archive := tar.NewWriter(&layer)
		if header.Linkname == "" {
			header.Size = max(header.Size, 1)
		}
		require.NoError(t, archive.WriteHeader(&header))
		_, _ = fmt.Fprint(archive, i) // a link takes no content
		_ = archive.Close()           // one case claims more than it holds
		var err error
		image, err = mutate.AppendLayers(image, static.NewLayer(layer.Bytes(), types.OCIUncompressedLayer))
		require.NoError(t, err)
	}
	return image
}

func TestImagesFromOtherTools(t *testing.T) {
	repository, root := serve(t, t.TempDir()), t.TempDir()
	binary := tar.Header{Name: "./usr/local/bin/zoneproof"}
	onPlatform := func(architecture string, image v1.Image) mutate.IndexAddendum {
		return mutate.IndexAddendum{Add: image, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: architecture}}}
	}
	other := onPlatform("other", layered(t, binary))
	for name, c := range map[string]struct {
		image remote.Taggable
		want  string // nothing if it is unusable
	}{
		"topmost":     {layered(t, binary, binary, tar.Header{Name: "etc/motd"}), "1"},
		"escape":      {layered(t, binary, tar.Header{Name: "../../escaped"}, tar.Header{Name: root + "/escaped"}), "0"},
		"index":       {mutate.AppendManifests(empty.Index, other, onPlatform(runtime.GOARCH, layered(t, binary, binary))), "1"},
		"no-platform": {image: mutate.AppendManifests(empty.Index, other)},
		"no-binary":   {image: layered(t, tar.Header{Name: "zoneproof"})},
		"removed":     {image: layered(t, binary, tar.Header{Name: "usr/local/bin/.wh.zoneproof"})},
		"link":        {image: layered(t, binary, tar.Header{Name: binary.Name, Typeflag: tar.TypeSymlink, Linkname: "../other"})},
		"huge":        {image: layered(t, tar.Header{Name: binary.Name, Size: maxImageBytes + 1})},
	} {
		tag, err := Registry{}.parse(repository + ":" + name)
		require.NoError(t, err)
		require.NoError(t, remote.Push(tag, c.image))
		pinned, err := Registry{}.Pin(t.Context(), tag.Name())
		require.NoError(t, err)
		got, err := fetch(t, NewCache(filepath.Join(root, "images")), pinned, Registry{})
		if assert.Equal(t, c.want, got, "%s: %v", name, err); c.want == "" {
			assert.ErrorIs(t, err, ErrUnusable, name)
		}
	}
	assert.NoFileExists(t, filepath.Join(root, "escaped"))
}
