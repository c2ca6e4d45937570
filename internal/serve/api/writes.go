package api

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"regexp"

	"gossipmap/internal/platform/rawsocket"
	"gossipmap/internal/status"
)

var requestIDPattern = regexp.MustCompile(`^[[:print:]]{1,64}$`)

// connectionKey is the context key of a request's *net.TCPConn.
type connectionKey struct{}

func attachConnection(ctx context.Context, connection net.Conn) context.Context {
	if encrypted, usesTLS := connection.(*tls.Conn); usesTLS {
		connection = encrypted.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// checkClientConnected asks the kernel, because net/http cancels r's context only some time after a close.
func checkClientConnected(r *http.Request) error {
	if connection, exists := r.Context().Value(connectionKey{}).(*net.TCPConn); exists && rawsocket.IsClosedByPeer(connection) {
		return newStatusError(http.StatusServiceUnavailable, "the write was dropped, because the client has closed its side of the connection")
	}
	return r.Context().Err()
}

// writeOnLeader is runOnLeader for an operation that must not take effect after a later one.
func (s *server) writeOnLeader(operation leaderOperation) func(http.ResponseWriter, *http.Request) error {
	runAttempt := func(r *http.Request, body []byte) (any, error) {
		attempt := status.WriteAttempt{RequestID: r.Header.Get(status.RequestIDHeader), Revision: r.Header.Get(status.RevisionHeader)}
		if !requestIDPattern.MatchString(attempt.RequestID) {
			return nil, newStatusError(http.StatusBadRequest, "header %s is %.80q, expected at most 64 printable ASCII characters", status.RequestIDHeader, attempt.RequestID)
		}
		detached := r.Clone(r.Context()) // operation can outlast the handler
		return s.Controller.RunWrite(r.Context(), attempt, func(ctx context.Context) (any, error) { return operation(detached.WithContext(ctx), body) })
	}
	return serveOperation(func(r *http.Request, body []byte) (any, error) {
		if r.Header.Get(status.RequestIDHeader) != "" {
			return s.callLeader(r, body, runAttempt)
		}
		// This coordinator follows the protocol for a plain client, while that stays connected.
		r = r.Clone(r.Context())
		r.Header.Set(status.RequestIDHeader, rand.Text())
		r.Header.Del(status.RevisionHeader)
		for {
			value, err := s.callLeader(r, body, runAttempt)
			stale, isStale := errors.AsType[*status.StaleRevisionError](err)
			if !isStale {
				return value, err
			}
			if err := checkClientConnected(r); err != nil {
				return nil, err
			}
			r.Header.Set(status.RevisionHeader, stale.CurrentRevision)
		}
	})
}
