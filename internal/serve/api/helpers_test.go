package api_test

import (
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/security"
	"gossipmap/internal/serve/api/apitest"
)

// session sends requests to a follower and checks each response against openapi.yaml.
type session struct {
	*apitest.Cluster
	t             *testing.T
	transport     *http.Transport
	specification *openapi3.T
	paths         *http.ServeMux
}

type response struct {
	statusCode int
	header     http.Header
	body       string
}

func startSession(t *testing.T, credentials *security.Credentials) *session {
	t.Helper()
	specification, err := openapi3.NewLoader().LoadFromFile("openapi.yaml")
	require.NoError(t, err)
	// Clients must tolerate new fields, but the server may send only documented ones.
	for _, schema := range specification.Components.Schemas {
		for _, base := range schema.Value.AllOf {
			maps.Copy(schema.Value.Properties, base.Value.Properties)
		}
		schema.Value.AllOf = nil
		schema.Value.WithoutAdditionalProperties()
	}
	s := &session{
		Cluster: apitest.StartCluster(t, credentials), t: t, specification: specification,
		transport: &http.Transport{TLSClientConfig: credentials.ClientTLS()}, paths: http.NewServeMux(),
	}
	for path := range specification.Paths.Map() {
		s.paths.Handle(path, http.NotFoundHandler())
	}
	return s
}

// send takes a request line such as "GET /healthz", and headers such as "Name: value".
func (s *session) send(requestLine, body string, headers ...string) response {
	s.t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.GetFollowerURL()+path, strings.NewReader(body))
	require.NoError(s.t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	raw, err := s.transport.RoundTrip(request)
	require.NoError(s.t, err)
	content, err := io.ReadAll(raw.Body)
	require.NoError(s.t, err)
	require.NoError(s.t, raw.Body.Close())
	received := response{raw.StatusCode, raw.Header, string(content)}
	s.checkSpecification(request, received)
	return received
}

func (s *session) checkSpecification(request *http.Request, received response) {
	s.t.Helper()
	_, pattern := s.paths.Handler(request)
	item := s.specification.Paths.Value(pattern)
	if item == nil || item.GetOperation(request.Method) == nil {
		return
	}
	route := &routers.Route{Spec: s.specification, Operation: item.GetOperation(request.Method)}
	require.NoError(s.t, openapi3filter.ValidateResponse(s.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: route},
		Status:                 received.statusCode,
		Header:                 received.header,
		Body:                   io.NopCloser(strings.NewReader(received.body)),
	}), request.URL.Path)
}

func (s *session) requireResponse(requestLine, body string, expectedStatusCode int, expectedText string) {
	s.t.Helper()
	received := s.send(requestLine, body)
	require.Equal(s.t, expectedStatusCode, received.statusCode, "%s: %s", requestLine, received.body)
	require.Contains(s.t, received.body, expectedText, requestLine)
}
