package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/lumen-archive/lumen/internal/gateway"
)

const (
	// maxAdminConnections bounds the memory and file descriptors of idle and slow clients.
	maxAdminConnections = 4096
	// shutdownTimeout lets short responses finish. A client resumes a long one with a range request.
	shutdownTimeout = 2 * time.Second
)

func listenHTTP(address socketAddress) (net.Listener, error) {
	return net.Listen("tcp", net.TCPAddrFromAddrPort(address.AddrPort).String())
}

func formatURL(listener net.Listener) string { return "http://" + listener.Addr().String() + "/" }

// serveHTTP serves until ctx ends, and then returns nil.
func serveHTTP(ctx context.Context, listener net.Listener, handler http.Handler, maxConnections int, logger *slog.Logger) error {
	server := &http.Server{
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// The server would wait without a deadline for a body that no handler needs.
			if r.ContentLength != 0 {
				w.Header().Set("Connection", "close")
				_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // Fails only on a closed connection.
				http.Error(w, "400 Bad Request: this server accepts no request bodies", http.StatusBadRequest)
				return
			}
			handler.ServeHTTP(w, r)
		}),
		ReadHeaderTimeout: 10 * time.Second, IdleTimeout: time.Minute, MaxHeaderBytes: 32 << 10,
		ConnState: newConnectionLimiter(maxConnections).observeState,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			limitUnsentBytes(conn)
			return gateway.AttachConn(ctx, conn)
		},
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	failure := make(chan error, 1)
	go func() { failure <- server.Serve(gateway.NewListener(listener)) }()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	_ = server.Shutdown(shutdownCtx) // On a timeout, Close ends the remaining responses.
	return nil
}
