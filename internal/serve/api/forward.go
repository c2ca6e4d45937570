package api

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"

	"gossipmap/internal/status"
)

// forwardedHeader marks a forwarded request, which is not forwarded again.
const forwardedHeader = "Gossipmap-Forwarded"

// leaderOperation returns the response value, or nil for none. On a follower it
// has no effect and returns a *status.NotLeaderError.
type leaderOperation func(r *http.Request, body []byte) (any, error)

// runOnLeader returns a handler that runs operation here or on the leader.
func (s *server) runOnLeader(operation leaderOperation) func(http.ResponseWriter, *http.Request) error {
	return serveOperation(func(r *http.Request, body []byte) (any, error) { return s.callLeader(r, body, operation) })
}

// serveOperation returns a handler that gives operation the request's body and leaderTimeout.
func serveOperation(operation leaderOperation) func(http.ResponseWriter, *http.Request) error {
	return func(w http.ResponseWriter, r *http.Request) error {
		body, err := readBody(r, maxBodyBytes)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(r.Context(), leaderTimeout)
		defer cancel()
		value, err := operation(r.WithContext(ctx), body)
		if err != nil {
			return err
		}
		if value == nil {
			w.WriteHeader(http.StatusNoContent)
			return nil
		}
		return writeJSON(w, http.StatusOK, value)
	}
}

func (s *server) callLeader(r *http.Request, body []byte, operation leaderOperation) (any, error) {
	value, err := operation(r, body)
	notLeader, isFollower := errors.AsType[*status.NotLeaderError](err)
	if !isFollower || notLeader.LeaderURL == "" || r.Header.Get(forwardedHeader) != "" {
		return value, err
	}
	statusCode, responseBody, err := s.forwardRequest(r, body, notLeader.LeaderURL)
	var failure struct{ Error string }
	switch {
	case statusCode == http.StatusPreconditionFailed:
		return nil, err
	case err != nil:
		return nil, newStatusError(http.StatusServiceUnavailable, "forward to the leader at %s: %w", notLeader.LeaderURL, err)
	case statusCode == http.StatusNoContent:
		return nil, nil
	case statusCode == http.StatusOK:
		return json.RawMessage(responseBody), nil
	case statusCode == http.StatusUnauthorized:
		return nil, newStatusError(http.StatusBadGateway,
			"the leader at %s rejected a token that this coordinator accepts: a token replacement is incomplete", notLeader.LeaderURL)
	case json.Unmarshal(responseBody, &failure) == nil && failure.Error != "":
		return nil, newStatusError(statusCode, "%s", failure.Error)
	default:
		return nil, newStatusError(http.StatusBadGateway, "the leader's URL %s answered %d without an API error", notLeader.LeaderURL, statusCode)
	}
}

// forwardRequest keeps the client's token, so the leader authorizes the request again.
func (s *server) forwardRequest(r *http.Request, body []byte, leaderURL string) (int, []byte, error) {
	if err := s.Access.CheckAPIURL(leaderURL); err != nil {
		return 0, nil, err
	}
	method := r.Method
	if method == http.MethodHead {
		method = http.MethodGet
	}
	forwarded, err := http.NewRequestWithContext(r.Context(), method, strings.TrimRight(leaderURL, "/")+r.URL.RequestURI(), bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	for _, name := range []string{"Authorization", status.RequestIDHeader, status.RevisionHeader} {
		forwarded.Header[name] = r.Header[name]
	}
	forwarded.Header.Set(forwardedHeader, "1")
	response, err := s.leaderTransport.RoundTrip(forwarded)
	if err != nil {
		return 0, nil, err
	}
	responseBody, err := io.ReadAll(response.Body)
	if response.StatusCode == http.StatusPreconditionFailed {
		err = &status.StaleRevisionError{CurrentRevision: response.Header.Get(status.RevisionHeader)}
	}
	return response.StatusCode, responseBody, errors.Join(err, response.Body.Close())
}

func readBody(r *http.Request, maxBytes int) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(maxBytes)+1))
	if err != nil {
		return nil, newStatusError(http.StatusBadRequest, "read the request body: %w", err)
	}
	if len(body) > maxBytes {
		return nil, newStatusError(http.StatusRequestEntityTooLarge, "the request body exceeds %d bytes", maxBytes)
	}
	return body, nil
}

// decodeBody rejects unknown fields. An empty body leaves target unchanged.
func decodeBody(body []byte, target any) error {
	body = bytes.TrimSpace(body)
	if len(body) == 0 {
		return nil
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return newStatusError(http.StatusBadRequest, "invalid request body: %w", err)
	}
	if decoder.InputOffset() != int64(len(body)) {
		return newStatusError(http.StatusBadRequest, "invalid request body: data follows the JSON value")
	}
	return nil
}
