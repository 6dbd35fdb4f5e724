package control

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// getAbstractName returns a socket name that needs no file, so it works while the data directory is
// read-only, full or unmounted. The root directory tells apart containers that share a network.
func getAbstractName(dataDirectory string) (string, error) {
	var root syscall.Stat_t
	path, err := filepath.Abs(dataDirectory)
	err = errors.Join(err, syscall.Stat("/", &root))
	return fmt.Sprintf("@lumen/%x", sha256.Sum256(fmt.Appendf(nil, "%d %d %s", root.Dev, root.Ino, path))), err
}

func listenAbstract(dataDirectory string) (*net.UnixListener, error) {
	name, err := getAbstractName(dataDirectory)
	if err != nil {
		return nil, err
	}
	return net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: name})
}

// dialAbstract trusts only this user and the owner of dataDirectory, since anyone can bind the name.
func dialAbstract(ctx context.Context, dataDirectory string) (net.Conn, error) {
	name, err := getAbstractName(dataDirectory)
	if err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Net: "unix", Name: name})
	if err != nil {
		return nil, err
	}
	var directory syscall.Stat_t
	userID := getPeerUserID(conn)
	if userID == os.Geteuid() || syscall.Stat(dataDirectory, &directory) == nil && userID == int(directory.Uid) {
		return conn, nil
	}
	return nil, errors.Join(&foreignSocketError{dataDirectory: dataDirectory, userID: userID}, conn.Close())
}

// foreignSocketError is an ErrNoNode, so that another user's socket cannot stop a command that needs no node.
type foreignSocketError struct {
	dataDirectory string
	userID        int
}

func (e *foreignSocketError) Error() string {
	return fmt.Sprintf("a process of user %d answers as the node of %s, but that user does not own the directory, as when its disk is unmounted; "+
		"to reach it, run this command with `sudo -u '#%[1]d'`", e.userID, e.dataDirectory)
}

func (*foreignSocketError) Is(target error) bool { return target == ErrNoNode }

// isCallerAllowed applies the permissions of the socket file, which an abstract socket lacks.
func isCallerAllowed(conn *net.UnixConn) bool {
	userID := getPeerUserID(conn)
	return userID == 0 || userID == os.Geteuid()
}

// getPeerUserID returns -1 on failure.
func getPeerUserID(conn *net.UnixConn) int {
	userID := -1
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // A failure leaves -1.
			if credentials, err := syscall.GetsockoptUcred(int(descriptor), syscall.SOL_SOCKET, syscall.SO_PEERCRED); err == nil {
				userID = int(credentials.Uid)
			}
		})
	}
	return userID
}
