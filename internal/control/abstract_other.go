//go:build !linux

package control

import (
	"context"
	"errors"
	"net"
)

func listenAbstract(string) (*net.UnixListener, error) { return nil, errors.ErrUnsupported }

func dialAbstract(context.Context, string) (net.Conn, error) { return nil, errors.ErrUnsupported }

// isCallerAllowed relies on the permissions of the socket file.
func isCallerAllowed(*net.UnixConn) bool { return true }
