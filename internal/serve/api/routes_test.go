package api

import (
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"gossipmap/internal/platform/security"
)

func TestOpenAPIMatchesRoutes(t *testing.T) {
	specification, err := openapi3.NewLoader().LoadFromData([]byte(openAPIDocument))
	require.NoError(t, err)
	require.NoError(t, specification.Validate(t.Context()))
	documented, served := map[string]any{}, map[string]any{}
	for path, item := range specification.Paths.Map() {
		for method, operation := range item.Operations() {
			documented[method+" "+path] = operation.Extensions["x-permission"]
			var names []string
			for _, parameter := range slices.Concat(item.Parameters, operation.Parameters) {
				if parameter.Value.In == openapi3.ParameterInQuery {
					names = append(names, parameter.Value.Name)
				}
			}
			require.ElementsMatch(t, names, queryParameters[method+" "+path], "%s %s", method, path)
		}
	}
	names := map[security.Permission]string{security.PermissionNone: "none", security.PermissionRead: "read", security.PermissionAdmin: "admin"}
	for _, r := range new(server).listRoutes() {
		served[r.method+" "+r.path] = names[r.permission]
	}
	require.Equal(t, served, documented)
}

func TestStreamFailureAbortsConnection(t *testing.T) {
	s := &server{Config: Config{Logger: slog.New(slog.DiscardHandler)}}
	failing := route{handle: func(w http.ResponseWriter, r *http.Request) error {
		return streamFile(w, r, "file", func(output io.Writer) error {
			_, err := io.WriteString(output, "prefix")
			return errors.Join(err, errors.New("disk failure"))
		})
	}}
	require.PanicsWithValue(t, http.ErrAbortHandler, func() {
		s.serveRoute(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://localhost/", nil), failing)
	})
}
