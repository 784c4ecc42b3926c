// Package warm reads the pages that a primary has in its buffers into a replica's kernel cache. Replay brings only
// those that change, so a successor would otherwise fetch the rest from its disk while clients wait.
package warm

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"zoneproof/internal/cpu"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// ListFile is where pg_prewarm lists the buffers' pages, if it is loaded.
const ListFile = "autoprewarm.blocks"

// Run is some consecutive pages of a main fork, within one file.
type Run struct {
	File         wal.File
	First, Pages uint32
}

// longestRun divides the length of a full file.
const longestRun = 32

// Parse reads a ListFile, whose lines have a database, a tablespace, a file, a fork and a block. It skips any other line.
func Parse(list []byte) (runs []Run) {
	var pages []Run
	for line := range bytes.Lines(list) {
		var numbers []uint32
		for field := range bytes.SplitSeq(bytes.TrimSpace(line), []byte(",")) {
			if number, err := strconv.ParseUint(string(field), 10, 32); err == nil {
				numbers = append(numbers, uint32(number))
			}
		}
		if len(numbers) == 5 && numbers[3] == uint32(wal.MainFork) {
			pages = append(pages, Run{File: wal.File{Database: numbers[0], Number: numbers[2]}, First: numbers[4], Pages: 1})
		}
	}
	slices.SortFunc(pages, func(a, b Run) int {
		return cmp.Or(cmp.Compare(a.File.Number, b.File.Number), cmp.Compare(a.First, b.First))
	})
	for _, page := range pages {
		if last := len(runs) - 1; last >= 0 && runs[last].File == page.File && runs[last].First+runs[last].Pages == page.First && page.First%longestRun != 0 {
			runs[last].Pages++
		} else {
			runs = append(runs, page)
		}
	}
	return runs
}

// Read reads the runs one at a time, and calls pause after each. The kernel keeps best what is read again and again. What is missing is skipped.
func Read(ctx context.Context, runs []Run, locate func(Run) (path string, offset int64), pause func(bytes int)) {
	buffer := make([]byte, longestRun*relfile.PageBytes)
	for _, run := range runs {
		if ctx.Err() != nil {
			return
		}
		began := time.Now()
		path, offset := locate(run)
		if file, err := os.Open(path); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
			read, _ := file.ReadAt(buffer[:run.Pages*relfile.PageBytes], offset)
			_ = file.Close()
			cpu.NoteDiskWait(began)
			pause(read)
		}
	}
}
