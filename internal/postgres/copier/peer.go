package copier

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"zoneproof/internal/cpu"
	"zoneproof/internal/link"
	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/postgres/verify"
	"zoneproof/internal/wal"
)

// Purpose is that of a link on which a seat gives pages. The asker sends an Opening and then
// requests, and gets an answer to each, which pages follow. All is big-endian. A seat refuses by closing.
const Purpose link.Purpose = "zoneproof-pages/1"

// Opening says what the giver's data must be.
type Opening struct {
	System uint64
	// Epoch is that of the primary, of whose log the giver's must be a part.
	Epoch wal.Epoch
	// Redo is that of a checkpoint of the primary's own, where the copy's replay starts or later. The giver's files must have every change before that.
	Redo wal.LSN
}

type request struct {
	Path   [48]byte
	Offset int64
	// Has gives the LSNs of the asker's pages, or zero for one that it can't use.
	Has [piecePages]wal.LSN
}

type answer struct {
	// Pages is how many the piece has. Same marks those that don't follow.
	Pages uint8
	Same  [piecePages]bool
}

const (
	// window is how many pieces may be on their way.
	window = 32
	// silence outlasts a replica's restartpoint.
	silence     = 2 * time.Minute
	bufferBytes = 64 << 10
)

type buffer [pieceBytes]byte

func (b *buffer) page(index int) relfile.Page {
	return b[index*relfile.PageBytes : (index+1)*relfile.PageBytes]
}

// fill returns how many whole pages a piece has. A missing file has none.
func (b *buffer) fill(dir datadir.Dir, at piece) (pages int, _ error) {
	defer cpu.NoteDiskWait(time.Now())
	file, err := os.Open(dir.Path(at.Path))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	read, err := file.ReadAt(b[:], at.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return read / relfile.PageBytes, errors.Join(err, file.Close())
}

// Serve gives pages of main forks. Admit checks the Opening, and returns a check that follows each read, and that may wait.
func Serve(conn net.Conn, dir datadir.Dir, admit func(Opening) (stillFit func(bytes int) error, _ error)) error {
	in, out := bufio.NewReader(conn), bufio.NewWriterSize(conn, bufferBytes)
	var opening Opening
	if err := binary.Read(in, binary.BigEndian, &opening); err != nil {
		return err
	}
	stillFit, err := admit(opening)
	if err != nil {
		return err
	}
	content := new(buffer)
	for {
		var asked request
		if binary.Read(in, binary.BigEndian, &asked) != nil {
			return nil //nolint:nilerr // the asker has all that it wants
		}
		path := string(bytes.TrimRight(asked.Path[:], "\x00"))
		if !mainFork.MatchString(path) {
			return fmt.Errorf("%q is no file of a table or an index", path)
		}
		at := piece{Path: path, Offset: asked.Offset}
		pages, err := content.fill(dir, at)
		if err == nil {
			err = stillFit(pages * relfile.PageBytes)
		}
		if err == nil {
			err = give(out, at, content, pages, &asked)
		}
		if err != nil {
			return err
		}
	}
}

// give sends a bad page whatever its LSN, since a disk that tears a write may leave the old header.
func give(out *bufio.Writer, at piece, content *buffer, pages int, asked *request) error {
	given := answer{Pages: uint8(pages)}
	place, _ := at.place()
	for i := range pages {
		given.Same[i] = asked.Has[i] != 0 && asked.Has[i] == content.page(i).LSN() && content.page(i).IsSoundAt(place)
		place.Index++
	}
	_ = binary.Write(out, binary.BigEndian, &given) // Flush returns any error
	for i := range pages {
		if !given.Same[i] {
			_, _ = out.Write(content.page(i))
		}
	}
	return out.Flush()
}

// fetchFrom takes pieces from a peer, but for the pages that own, if not nil, has with the same LSN.
func fetchFrom(ctx context.Context, peer Peer, opening Opening, own *verify.Donor, pieces []piece, take taker) error {
	group, ctx := errgroup.WithContext(ctx)
	conn, err := peer.Dial(ctx)
	if err != nil {
		return errors.Join(err, group.Wait())
	}
	defer link.CloseWith(ctx, conn)()
	owned := make(chan []byte, window)
	group.Go(func() error {
		defer close(owned)
		err := binary.Write(conn, binary.BigEndian, &opening)
		content := new(buffer)
		for i := 0; err == nil && i < len(pieces); i++ {
			asked, pages := offer(own, pieces[i], content)
			select {
			case owned <- bytes.Clone(pages):
				err = binary.Write(conn, binary.BigEndian, asked)
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		return err
	})
	group.Go(func() error {
		in, content, next := bufio.NewReaderSize(conn, bufferBytes), new(buffer), 0
		for pages := range owned {
			copy(content[:], pages)
			_ = conn.SetReadDeadline(time.Now().Add(silence)) // the read fails too
			filled, fetched, err := receive(in, content)
			if err == nil {
				err = take(pieces[next], filled, fetched)
			}
			if err != nil {
				return err
			}
			next++
		}
		return nil
	})
	return group.Wait()
}

// offer also returns the seat's own pages, in content.
func offer(own *verify.Donor, at piece, content *buffer) (*request, []byte) {
	asked := &request{Offset: at.Offset}
	copy(asked.Path[:], at.Path)
	if own == nil {
		return asked, nil
	}
	pages, _ := content.fill(own.Dir, at) // what it can't read is fetched
	place, _ := at.place()
	for i := range pages {
		if own.Confirms(place, content.page(i)) {
			asked.Has[i] = content.page(i).LSN()
		}
		place.Index++
	}
	return asked, content[:pages*relfile.PageBytes]
}

// receive lays an answer's pages over content.
func receive(in io.Reader, content *buffer) (filled []byte, fetched int, _ error) {
	var given answer
	if err := binary.Read(in, binary.BigEndian, &given); err != nil {
		return nil, 0, err
	} else if given.Pages > piecePages {
		return nil, 0, fmt.Errorf("an answer has %d pages", given.Pages)
	}
	for i := range int(given.Pages) {
		if given.Same[i] {
			continue
		}
		if _, err := io.ReadFull(in, content.page(i)); err != nil {
			return nil, 0, err
		}
		fetched += relfile.PageBytes
	}
	return content[:int(given.Pages)*relfile.PageBytes], fetched, nil
}
