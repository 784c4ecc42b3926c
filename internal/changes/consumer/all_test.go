package consumer

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
)

// scriptedRouter gives the row that a function makes of each statement's parameters, and returns its URL.
func scriptedRouter(t *testing.T, answer func(params [][]byte) []string) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	t.Cleanup(func() {
		_ = listener.Close()
		serving.Wait()
	})
	serve := func(conn net.Conn) {
		defer func() { _ = conn.Close() }()
		backend := pgproto3.NewBackend(conn, conn)
		message, err := backend.ReceiveStartupMessage()
		for ; err == nil; message, err = backend.Receive() {
			switch message := message.(type) {
			case *pgproto3.StartupMessage:
				backend.Send(&pgproto3.AuthenticationOk{})
				backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			case *pgproto3.CancelRequest:
				return
			case *pgproto3.Bind:
				row := &pgproto3.DataRow{}
				for _, value := range answer(message.Parameters) {
					row.Values = append(row.Values, []byte(value))
				}
				backend.Send(&pgproto3.RowDescription{Fields: make([]pgproto3.FieldDescription, len(row.Values))})
				backend.Send(row)
				backend.Send(&pgproto3.CommandComplete{})
			case *pgproto3.Sync:
				backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
			}
			_ = backend.Flush() // the next read fails too
		}
	}
	serving.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			serving.Go(func() { serve(conn) })
		}
	})
	return fmt.Sprintf("postgres://%s?sslmode=disable", listener.Addr())
}

// A log may begin inside a step. If its first lines are slow to come, a router gives that place with none, and with the tenure from before the step.
func TestAConsumerSavesNoPlaceInsideAStepThatHasExpired(t *testing.T) {
	const floor, next, end = "0000000000001000-00000007", "0000000000001000-00000008", "0000000000001FFF-FFFFFFFF"
	const rest = `{"shard":1,"tenure":1,"moved":{"from":0,"to":1,"step":1},"position":"` + next + `","table":"public.t","op":"insert","key":{},"after":{},"last":true}` + "\n"
	url := scriptedRouter(t, func(params [][]byte) []string {
		switch {
		case len(params) == 0:
			return []string{`{"cluster":"c","shards":2,"founders":1,"moves":true,"tenures":{"0":1,"1":1}}`}
		case string(params[0]) == "1" && len(params[1]) == 0:
			return []string{floor, "", "0"}
		case string(params[1]) == floor:
			return []string{end, rest, "1"}
		}
		time.Sleep(10 * time.Millisecond)
		return []string{end, "", "1"}
	})
	config := Config{URLs: []string{url}, Shard: AllShards, StatePath: filepath.Join(t.TempDir(), "state"), Log: slog.New(slog.DiscardHandler)}
	require.NoError(t, os.WriteFile(config.StatePath, []byte(`{"format":1,"cluster":"c","positions":{"0":"`+end+`"}}`), 0o600))
	for run := range 2 {
		var out bytes.Buffer
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		err := Print(ctx, config, &out)
		cancel()
		require.ErrorIs(t, err, errExpired, "run %d printed %s", run, &out)
	}
}

func TestASnapshotIsInTheStateBeforeAnyLineIsAskedFor(t *testing.T) {
	state := filepath.Join(t.TempDir(), "state")
	ctx, cancel := context.WithCancel(t.Context())
	first := make(chan string, 1)
	url := scriptedRouter(t, func(params [][]byte) []string {
		if len(params) == 0 {
			return []string{`{"cluster":"c","shards":1}`}
		}
		saved, _ := os.ReadFile(state) // the test fails if there is none
		if ctx.Err() == nil {
			first <- string(saved)
		}
		cancel()
		return []string{"snapshot", "", "0"}
	})
	require.NoError(t, Print(ctx, Config{URLs: []string{url}, After: "snapshot", StatePath: state, Log: slog.New(slog.DiscardHandler)}, new(bytes.Buffer)))
	require.Contains(t, <-first, `"snapshot"`)
}
