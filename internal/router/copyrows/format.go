// Package copyrows deals the data of one COPY FROM out to shards. It does no I/O.
//
// It finds where PostgreSQL 18 would end each row, and reads the row's key. The
// bytes themselves go on unchanged, so every other question of syntax, type and
// encoding is left to the shard that gets them.
package copyrows

import (
	"strings"

	"golang.org/x/text/encoding/charmap"
)

// Format is what a COPY's options say about the framing of its data.
type Format struct {
	Binary, CSV, Header      bool
	Delimiter, Quote, Escape byte
	Null                     string
	// Default is the marker of that name, if there is one.
	Default *string
	// Charset is nil for UTF-8.
	Charset *charmap.Charmap
}

// charsets has PostgreSQL's names of the encodings, in the form to which it reduces them.
var charsets = map[string]*charmap.Charmap{
	"utf8": nil, "unicode": nil, "sqlascii": nil,
	"latin1": charmap.ISO8859_1, "iso88591": charmap.ISO8859_1,
	"latin2": charmap.ISO8859_2, "iso88592": charmap.ISO8859_2,
	"latin3": charmap.ISO8859_3, "iso88593": charmap.ISO8859_3,
	"latin4": charmap.ISO8859_4, "iso88594": charmap.ISO8859_4,
	"latin5": charmap.ISO8859_9, "iso88599": charmap.ISO8859_9,
	"latin6": charmap.ISO8859_10, "iso885910": charmap.ISO8859_10,
	"latin7": charmap.ISO8859_13, "iso885913": charmap.ISO8859_13,
	"latin8": charmap.ISO8859_14, "iso885914": charmap.ISO8859_14,
	"latin9": charmap.ISO8859_15, "iso885915": charmap.ISO8859_15,
	"latin10": charmap.ISO8859_16, "iso885916": charmap.ISO8859_16,
	"iso88595": charmap.ISO8859_5, "iso88596": charmap.ISO8859_6,
	"iso88597": charmap.ISO8859_7, "iso88598": charmap.ISO8859_8,
	"koi8": charmap.KOI8R, "koi8r": charmap.KOI8R, "koi8u": charmap.KOI8U,
	"win866": charmap.CodePage866, "win874": charmap.Windows874,
	"win1250": charmap.Windows1250, "win1251": charmap.Windows1251, "win1252": charmap.Windows1252,
	"win1253": charmap.Windows1253, "win1254": charmap.Windows1254, "win1255": charmap.Windows1255,
	"win1256": charmap.Windows1256, "win1257": charmap.Windows1257, "win1258": charmap.Windows1258,
}

// Charset finds an encoding by a name that PostgreSQL takes. It knows UTF-8 and
// those with one byte for a character.
func Charset(name string) (charset *charmap.Charmap, known bool) {
	name = strings.Map(func(r rune) rune {
		if 'a' <= r && r <= 'z' || '0' <= r && r <= '9' {
			return r
		}
		return -1
	}, strings.ToLower(name))
	charset, known = charsets[strings.Replace(name, "windows", "win", 1)]
	return charset, known
}
