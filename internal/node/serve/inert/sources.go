package inert

import (
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
)

//go:embed sources.sql
var sourcesSQL string

// unlisted stands for sequences that a table's defaults reach in a way that can't be read.
const unlisted = 0

// sources has the OIDs of the sequences that tables draw from, by one word of their names. Those whose names have none are under "".
type sources map[string][]uint32

func loadSources(ctx context.Context, conn *pgconn.PgConn) (sources, error) {
	rows, err := readOften(ctx, conn, sourcesSQL, pgtype.BinaryFormatCode)
	if err != nil {
		return nil, fmt.Errorf("list the tables' sequences: %w", err)
	}
	all := sources{}
	for _, row := range rows {
		name, word := string(row[0]), ""
		for start, end := range words(name) { // a statement that names the table has them all, so the longest will do
			if end-start > len(word) {
				word = string(fold(nil, name[start:end]))
			}
		}
		all[word] = append(all[word], binary.BigEndian.Uint32(row[1]))
	}
	return all, nil
}

// Sources lists every sequence that some tame statements can draw from, unless it says that it can't.
func (d Drawing) Sources(statements []string) (sequences []uint32, whole bool) {
	var buffer [maxWordBytes]byte
	sequences = slices.Clone(d.sources[""])
	for _, sql := range statements {
		for start, end := range words(sql) {
			sequences = append(sequences, d.sources[string(fold(buffer[:0], sql[start:end]))]...)
		}
	}
	slices.Sort(sequences)
	sequences = slices.Compact(sequences)
	return sequences, d.sources != nil && !slices.Contains(sequences, unlisted)
}
