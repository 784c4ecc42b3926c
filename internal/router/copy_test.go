package router_test

import (
	"bytes"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"zoneproof/internal/pgsql"
)

var copies = flag.Int("copies", 250, "how many random files to copy into both servers")

func testCopyFrom(w twins) {
	const uuids = "1,00000000-0000-0000-0000-000000000001,a\n2,{00000000000000000000000000000002},b\n3,A0000000-0000-0000-0000-000000000003,c\n"
	for _, c := range [][2]string{
		{"numbers (k, s) FROM STDIN", "1\ta\n 2 \t\\N\n0x1F\tc\\td\n\\064\te\n+5\tf"},
		{"numbers (k, s) FROM STDIN", "1\ta\n4\tb\n6\tc\n\\.\nignored"},
		{"numbers (k) FROM STDIN", ""},
		{"numbers (k) FROM STDIN", "1\n2\n3\n4\n5\n6\nx\n7\ny\n8\nz\n"},
		{"numbers (k) FROM STDIN", "1\n2\n3\n4\n5\n6\n2\n"},
		{"numbers (k) FROM STDIN", "1\n2\n3\n4\n\n"},
		{"numbers (k) FROM STDIN", "1\r\n2\r\n3\r\n4\n"},
		{"numbers (k) FROM STDIN CSV", "\xef\xbb\xbf1\n2\n"},
		{"numbers (s, k) FROM STDIN CSV HEADER", "\xef\xbb\xbfs,k\r\n\"a\r\nb\",1\r\n\"c\"\"\",\"4\"\r\n,6\r\n"},
		{"numbers (s, k) FROM STDIN (FORMAT csv, HEADER match, DELIMITER ';')", "s;k\ra;1\rb;4\rc;6\r"},
		{"numbers (s, k) FROM STDIN (FORMAT csv, HEADER match)", "k,s\n"},
		{"numbers (s, k) FROM STDIN (FORMAT csv, HEADER false)", "\"a\nb\nc\",1\n\"d\n\",4\n\"\ne\",6\nf,8\n\"g\nh\",x\n"},
		{"numbers (k, s) FROM STDIN (FORMAT csv, DEFAULT '?', NULL '-', FORCE_NULL (s))", "1,?\n4,\"-\"\n6,\"?\"\n"},
		{"numbers (k, d) FROM STDIN (ON_ERROR ignore, LOG_VERBOSITY verbose)", "1\tx\n2\t2020-01-01\n3\ty\nfour\t\\N\n5\t\\N\n6\tz\n"},
		{"numbers (k, d) FROM STDIN (ON_ERROR ignore, REJECT_LIMIT 3)", "1\tx\n4\ty\n6\tz\n2\t\\N\n"},
		{"numbers (k) FROM STDIN WHERE k % 2 = 0", "1\n2\n3\n4\n5\n6\n"},
		{"numbers (k, nothing) FROM STDIN", "1\t2\n"},
		{"numbers FROM STDIN (FORMAT csv, DELIMITER '')", "1\n"},
		{"numbers FROM STDIN (FORMAT nonsense)", "1\n"},
		{"missing FROM STDIN", "1\n"},
		{"words FROM STDIN (FORMAT csv, ENCODING 'Windows-1252')", "a,caf\xe9,b\nc,\x80,d\ne,\xfc\xdf,f\ng,na\xefve,h\n"},
		{"words FROM STDIN (FORMAT csv)", "a,b,c\nd,e,f\ng,caf\xe9,h\n"},
		{"ids FROM STDIN CSV", uuids},
		{"tree FROM STDIN CSV", "1,1,2\n4,1,2\n6,1,\n1,2,\n4,2,\n"},
		{"odd FROM STDIN CSV", "1,1\n2,2\n3,3\n4,5\n"},
		{"home FROM STDIN CSV HEADER", "k,s\n1,a\n2,b\n"},
		{"home FROM STDIN CSV", "3,a\nx,b\n"},
	} {
		for _, size := range []int{1, 1 << 16} {
			w.empty("numbers", "tree", "home")
			w.copyFrom(c[0], c[1], size)
		}
	}
	w.quietRejections()
	w.query("BEGIN")
	w.copyFrom("numbers (k) FROM STDIN", "1\n2\n8\n", 100)
	w.query("SAVEPOINT a")
	w.copyFrom("numbers (k) FROM STDIN", "4\n5\n6\nx\n", 100)
	w.query("ROLLBACK TO a")
	w.copyFrom("ids FROM STDIN CSV", uuids, 100)
	w.query("COMMIT")
	w.sameRows("numbers", "after a savepoint")
}

// quietRejections copies under settings that hold back the notice with which a shard counts its skipped rows.
func (w twins) quietRejections() {
	const rows = "1\tx\n4\ty\n6\tz\n2\t\\N\n"
	for _, level := range []string{"warning", "error"} {
		for _, local := range []bool{false, true} {
			for _, limit := range []int{2, 3} {
				w.empty("numbers")
				if local {
					w.query("BEGIN")
					w.query("SET LOCAL client_min_messages = " + level)
				} else {
					w.query("SET client_min_messages = " + level)
				}
				w.same("a COPY under "+level, func(conn *pgx.Conn) (any, error) {
					tag, err := conn.PgConn().CopyFrom(w.Context(), strings.NewReader(rows),
						fmt.Sprintf("COPY numbers (k, d) FROM STDIN (ON_ERROR ignore, LOG_VERBOSITY verbose, REJECT_LIMIT %d)", limit))
					if err != nil { // the router can't tell at which line the limit was passed
						return pgsql.State(err), nil
					}
					return tag.String(), nil
				})
				if limit == 3 {
					w.query("SELECT current_setting('client_min_messages') FROM numbers")
				}
				if local {
					w.query("COMMIT")
				}
				w.query("SHOW client_min_messages")
				w.query("RESET client_min_messages")
				w.sameRows("numbers", level)
			}
		}
	}
	w.empty("numbers")
}

// randomCopy makes rows of three fields out of all that could be taken for framing.
func randomCopy(random *rand.Rand) (options, data string) {
	pick := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	ending, delimiter, csv := pick("\n", "\n", "\r\n", "\r"), pick(",", "|"), random.IntN(2) == 0
	noise := []string{"\\", "\\.", "\\.\n", "\"", "'", "\r", "\n", "\r\n", ",", "|", "\\N", "\xff"}
	field := func() string {
		return pick("a", "b", "é", "", " ", "\\n", "\\101", "\\7", "\\x4a", "\\xg", "\\\\", "\\é", "\\"+delimiter, "\\\n", "\\\r", ".")
	}
	options = fmt.Sprintf("HEADER %t, DELIMITER '%s', ENCODING '%s'", random.IntN(3) == 0, delimiter, pick("UTF8", "UTF8", "LATIN1"))
	if csv {
		quote := pick(`"`, "'")
		escape := pick(quote, `\`)
		options += fmt.Sprintf(", FORMAT csv, NULL 'null', QUOTE $$%s$$, ESCAPE $$%s$$", quote, escape)
		field = func() string {
			quoted := quote + pick("c", delimiter, "\n", "\r", "\r\n", escape+quote, escape+escape, `\d`, "") + pick("", "é", "\n") + quote
			return pick("a", "b", "é", "", `\.`, quoted, quoted)
		}
	}
	for range random.IntN(9) {
		for _, end := range []string{delimiter, delimiter, ending} {
			if data += field() + field(); random.IntN(40) == 0 {
				data += pick(noise...)
			}
			data += end
		}
	}
	return options, strings.TrimSuffix(data, pick("", "", ending)) + pick("", "", "", "", "", `\.`+ending)
}

func testRandomCopy(w twins) {
	accepted := 0
	for seed := range *copies {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		options, data := randomCopy(random)
		if strings.HasPrefix(w.copyFrom("words FROM STDIN ("+options+")", data, 1+random.IntN(40)), `"COPY`) {
			accepted++
			w.empty("words")
		}
	}
	w.Logf("%d of %d files were accepted", accepted, *copies)
	require.Greater(w, accepted, *copies/4)
}

// manyRows is enough data that it streams, with one line replaced.
func manyRows(count, line int, with string) string {
	var data strings.Builder
	for k := 1; k <= count; k++ {
		if k == line {
			data.WriteString(with)
		} else {
			fmt.Fprintf(&data, "%d,%0150d\n", k, k)
		}
	}
	return data.String()
}

func testLargeCopy(w twins) {
	const count, statement = 100_000, "numbers (k, s) FROM STDIN CSV"
	for _, c := range []struct {
		line int
		with string
	}{{5, "x,\n"}, {97_001, "97001,a,b\n"}, {60_000, "17,\n"}, {20_000, "20000,a\r\n"}, {count, "0,\"open"}} {
		require.Contains(w, w.copyFrom(statement, manyRows(count, c.line, c.with), 1<<16), fmt.Sprint("line ", c.line))
	}
	w.query("BEGIN")
	w.query("SAVEPOINT a")
	w.copyFrom(statement, manyRows(20_000, 15_000, "x,\n"), 8192)
	w.query("ROLLBACK TO a")
	require.Contains(w, w.copyFrom(statement, manyRows(20_000, 9, "9,"+strings.Repeat("long", 1<<20)+"\n"), 8192), "COPY 20000")
	w.query("COMMIT")
	require.Contains(w, w.copyFrom("home FROM STDIN CSV", manyRows(20_000, 0, ""), 8192), "COPY 20000")
}

// copyTo compares the output with its lines sorted, but for the first so many.
func (w twins) copyTo(statement string, fixed int) string {
	w.Helper()
	return w.same(statement, func(conn *pgx.Conn) (any, error) {
		var out strings.Builder
		tag, err := conn.PgConn().CopyTo(w.Context(), &out, "COPY "+statement)
		lines := strings.SplitAfter(out.String(), "\n")
		slices.Sort(lines[min(fixed, len(lines)):])
		return append(lines, tag.String()), err
	})
}

func testCopyTo(w twins) {
	w.copyTo("numbers TO STDOUT CSV HEADER", 1)
	w.query(`INSERT INTO numbers (k, s) SELECT g, (ARRAY['a', 'b,"c"', '', NULL, E'\\\t\r', '\.', 'x|y'])[1 + g % 7] FROM generate_series(1, 3000) g`)
	w.query("INSERT INTO home VALUES (1, 'a')")
	require.Contains(w, w.copyTo("numbers TO STDOUT", 0), "COPY 3000")
	for _, statement := range []string{
		"numbers (s, k) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE (k))", "home TO STDOUT CSV HEADER", "missing TO STDOUT",
		"(SELECT k, s FROM numbers WHERE k IN (1, 2, 3, 4)) TO STDOUT (HEADER)", "(SELECT count(*) FROM numbers WHERE k = 2) TO STDOUT",
		"(SELECT 1 / (k - 2000) FROM numbers) TO STDOUT", "(DELETE FROM numbers WHERE k > 2990 RETURNING k) TO STDOUT CSV HEADER",
	} {
		w.copyTo(statement, strings.Count(statement, "HEADER"))
	}
}

func testCopyMerged(w twins) {
	w.query(`INSERT INTO numbers (k, s) SELECT g, (ARRAY['a', 'b,"c"', '', NULL, E'\\\t\r\n\b\f\x0b', '\.', 'x|y', '-'])[1 + g % 8] FROM generate_series(1, 40) g`)
	for _, query := range []string{
		`SELECT k, s AS "a,b", d FROM numbers ORDER BY k DESC`, "SELECT s FROM numbers ORDER BY k LIMIT 9 -- some\n",
		"SELECT count(*) AS k, max(k) FROM numbers", "SELECT nosuch FROM numbers ORDER BY 1", "TABLE numbers ORDER BY k LIMIT 0",
	} {
		for _, options := range []string{
			"", "CSV HEADER", "(FORMAT binary)", "(DELIMITER '|', NULL '-', HEADER)", "(FORMAT csv, FORCE_QUOTE (k))",
			`WITH (FORMAT csv, QUOTE '''', ESCAPE '\', NULL '-')`, "CSV FORCE QUOTE *",
		} {
			w.copyTo("("+query+") TO STDOUT "+options, math.MaxInt)
		}
	}
}

func testBinaryCopy(w twins) {
	export := func(statement string) string {
		var out bytes.Buffer
		_, err := w.routed.PgConn().CopyTo(w.Context(), &out, "COPY "+statement+" TO STDOUT (FORMAT binary)")
		require.NoError(w, err)
		return out.String()
	}
	const statement = "numbers FROM STDIN (FORMAT binary)"
	require.Contains(w, w.copyFrom(statement, export("numbers"), 100), "COPY 0")
	for _, count := range []int{20_000, 9} {
		w.empty("numbers")
		w.same("CopyFrom", func(conn *pgx.Conn) (any, error) {
			copied, err := conn.CopyFrom(w.Context(), pgx.Identifier{"numbers"}, []string{"s", "k"},
				pgx.CopyFromSlice(count, func(i int) ([]any, error) { return []any{strings.Repeat("s", count/200), i - 3}, nil }))
			return fmt.Sprint(copied), err
		})
		w.sameRows("numbers", "after CopyFrom")
	}
	// Drivers that read row by row take a message for a row.
	for _, source := range []string{
		"numbers", "(SELECT * FROM numbers WHERE k + 0 = 4)", "(SELECT * FROM numbers WHERE k + 0 = 5)", "(SELECT * FROM numbers WHERE k + 0 = 99)",
		"(TABLE numbers ORDER BY k)", "(TABLE numbers ORDER BY k LIMIT 0)",
	} {
		w.same("the messages of "+source, func(conn *pgx.Conn) (any, error) {
			var sizes writeSizes
			_, err := conn.PgConn().CopyTo(w.Context(), &sizes, "COPY "+source+" TO STDOUT (FORMAT binary)")
			return fmt.Sprint(sizes), err
		})
	}
	data := export("numbers")
	damaged := []string{data, data + "x", "PGCOPY?" + data[7:], data[:len(data)-2] + "\x00\x09", data[:40] + "\xff\xff\xff\x00" + data[44:]}
	for size := range min(len(data), 90) {
		damaged = append(damaged, data[:size])
	}
	for _, data := range damaged {
		w.empty("numbers")
		w.copyFrom(statement, data, 7)
	}
}

func testCopyProtocol(w twins) {
	const statement = "COPY numbers (k) FROM STDIN"
	data := func(text string) round { return round{&pgproto3.CopyData{Data: []byte(text)}} }
	done, sync := round{&pgproto3.CopyDone{}}, synced()
	for _, r := range []round{
		slices.Concat(run(statement), sync, data("1\n2\n"), data("3\n"), done, sync),
		slices.Concat(run(statement), data("4\n5\n6\n"), flush, done, sync),
		slices.Concat(run(statement), sync, data("7\n8\n"), round{&pgproto3.CopyFail{Message: "no"}}, sync),
		slices.Concat(query(statement+"; SELECT 1/0"), data("7\n8\n9\n"), done),
		slices.Concat(query("SELECT 1; "+statement+"; "+statement), data("7\n8\n"), done, data("9\n10\n"), done),
		slices.Concat(query("COPY numbers (k, nothing) FROM STDIN"), data("7\n"), done),
		synced(run("COPY (SELECT 1 FROM numbers) TO STDOUT")),
	} {
		w.same(show([]round{r}), func(conn *pgx.Conn) (any, error) {
			c := &client{t: w.T, conn: conn.PgConn()}
			c.send(r)
			return c.receive(), nil
		})
		w.sameRows("numbers", show([]round{r}))
	}
}

// The keys themselves differ from one PostgreSQL's, since sequences are interleaved.
func testGeneratedKeys(w twins) {
	for i, key := range []string{"serial", "bigint GENERATED ALWAYS AS IDENTITY", "uuid DEFAULT gen_random_uuid()"} {
		table := fmt.Sprint("keyless", i)
		copyRows := func(options, data string) {
			w.same(key+options, func(conn *pgx.Conn) (any, error) {
				return conn.PgConn().CopyFrom(w.Context(), strings.NewReader(data), "COPY "+table+" (n, s) FROM STDIN "+options)
			})
		}
		w.query("BEGIN")
		w.query("CREATE TABLE " + table + " (n int, k " + key + " PRIMARY KEY, made timestamptz DEFAULT now(), s text)")
		_, err := w.routed.Exec(w.Context(), "SELECT zoneproof.shard_table('"+table+"', 'k')")
		require.NoError(w, err)
		copyRows("", "1\ta\n2\tb\n3\t\\N\n")
		w.query("COMMIT")
		copyRows("(FORMAT csv, HEADER match)", "n,s\n"+manyRows(10_000, 0, ""))
		copyRows("CSV", "1,a\n2,b\n3,c\n4,d\n5,e\nsix,f\n")
		w.same(key, func(conn *pgx.Conn) (any, error) {
			copied, err := conn.CopyFrom(w.Context(), pgx.Identifier{table}, []string{"n"}, pgx.CopyFromRows([][]any{{7}, {8}, {9}}))
			return fmt.Sprint(copied), err
		})
		w.query("SELECT count(DISTINCT k), count(DISTINCT made), sum(n), count(s) FROM " + table)
		if i < 2 {
			w.query("SELECT n FROM " + table + " ORDER BY k LIMIT 20")
		}
	}
}

// writeSizes has the length of each write.
type writeSizes []int

func (s *writeSizes) Write(p []byte) (int, error) {
	*s = append(*s, len(p))
	return len(p), nil
}
