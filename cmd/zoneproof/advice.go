package main

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/google/go-containerregistry/pkg/v1/remote/transport"
	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/control/api"
)

const invalidPassword = "28P01"

// advise adds the next step to errors that many commands share, and that libraries word.
func advise(err error, command string) error {
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	var step string
	switch {
	case holds[*pgconn.ParseConfigError](err):
		step = "Write postgres://ROLE@HOST:PORT/zoneproof. A cluster's URLs are in its owner.json."
	case refusal != nil && refusal.Code == invalidPassword:
		step = "Give the role's password in --url or PGPASSWORD. The owner's is in the cluster's owner.json."
	case holds[*pgconn.ConnectError](err) && refusal == nil:
		step = "Check --url, or try a router of another zone. A cluster's URLs are in its owner.json."
	case errors.Is(err, api.ErrUnavailable):
		step = "Check that zoneproof control and etcd are running, and try again. zoneproof status works without them."
	case holds[*transport.Error](err):
		step = "Check the image's name, and that ~/.docker/config.json has a login for its registry."
	case errors.Is(err, syscall.ECONNREFUSED):
		step = "Check that address, and that its service is running."
	case errors.Is(err, syscall.EADDRINUSE):
		step = "Stop what holds that port, or give another address."
	case errors.Is(err, fs.ErrPermission):
		step = "Run it as the user who owns that path, or give another."
	case holds[*fs.PathError](err) && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.EISDIR)):
		step = fmt.Sprintf("Check the path: %s --help says what it takes.", command)
	default:
		return err
	}
	return fmt.Errorf("%w\n%s", err, step)
}

func holds[E error](err error) bool {
	_, found := errors.AsType[E](err)
	return found
}
