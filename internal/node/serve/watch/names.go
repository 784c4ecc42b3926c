package watch

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"zoneproof/internal/topology"
	"zoneproof/internal/wire"
)

const maxName = 300

// Mask takes the constants and comments out of a statement, and puts it on one line.
func Mask(sql string) string {
	sql = strings.ToValidUTF8(sql[:min(len(sql), maxBytes)], "")
	scanned, err := pg.Scan(sql)
	if err != nil { // it was cut inside a string or a comment
		plain := strings.IndexAny(sql+"'", `'"$/`)
		if scanned, err = pg.Scan(sql[:plain]); err != nil {
			return "?"
		}
	}
	var out strings.Builder
	var end int32
	for _, token := range scanned.GetTokens() {
		text := sql[token.GetStart():token.GetEnd()]
		switch token.GetToken() {
		case pg.Token_SQL_COMMENT, pg.Token_C_COMMENT:
			continue
		case pg.Token_SCONST, pg.Token_USCONST, pg.Token_BCONST, pg.Token_XCONST, pg.Token_ICONST, pg.Token_FCONST:
			text = "?"
		}
		if out.Len() > 0 && token.GetStart() > end {
			out.WriteByte(' ')
		}
		out.WriteString(text)
		end = token.GetEnd()
	}
	return shorten(out.String())
}

func shorten(name string) string {
	if len(name) > maxName {
		return strings.ToValidUTF8(name[:maxName], "") + "…"
	}
	return name
}

// nameKey finds a key's value. A node is told only its hash, so it tries each parameter
// and constant of the statement.
func nameKey(hash uint64, step *wire.Step) string {
	for _, value := range append(parameters(step.Values), constants(step.SQL)...) {
		if name, ok := spell(hash, value); ok {
			return name
		}
	}
	return fmt.Sprintf("hash %016x", hash)
}

func parameters(values []byte) [][]byte {
	var bind pgproto3.Bind
	if bind.Decode(append([]byte{0, 0}, values...)) != nil { // after two empty names
		return nil
	}
	return bind.Parameters
}

func constants(sql string) (values [][]byte) {
	scanned, _ := pg.Scan(sql) // it has no tokens if it fails
	for _, token := range scanned.GetTokens() {
		switch text := sql[token.GetStart():token.GetEnd()]; token.GetToken() {
		case pg.Token_ICONST, pg.Token_FCONST:
			values = append(values, []byte(text), []byte("-"+text))
		case pg.Token_SCONST:
			values = append(values, []byte(strings.ReplaceAll(text[1:len(text)-1], "''", "'")))
		}
	}
	return values
}

// spell reads a value as each type that a key may have, as text and as binary.
func spell(hash uint64, value []byte) (string, bool) {
	var integers []int64
	if n, err := strconv.ParseInt(string(value), 10, 64); err == nil {
		integers = append(integers, n)
	}
	var id pgtype.UUID
	switch len(value) {
	case 2:
		integers = append(integers, int64(int16(binary.BigEndian.Uint16(value))))
	case 4:
		integers = append(integers, int64(int32(binary.BigEndian.Uint32(value))))
	case 8:
		integers = append(integers, int64(binary.BigEndian.Uint64(value)))
	case len(id.Bytes):
		id = pgtype.UUID{Bytes: [16]byte(value), Valid: true}
	default:
		_ = id.Scan(string(value)) // or it stays invalid
	}
	for _, n := range integers {
		if topology.HashInteger(n) == hash {
			return strconv.FormatInt(n, 10), true
		}
	}
	if text := string(value); topology.HashKey(value) == hash && (!id.Valid || len(value) != len(id.Bytes) || strconv.CanBackquote(text)) {
		return strconv.Quote(shorten(text)), true
	}
	return id.String(), id.Valid && topology.HashKey(id.Bytes[:]) == hash
}
