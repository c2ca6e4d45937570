package web_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"

	"gossipmap/internal/serve/web"
)

func TestHandler(t *testing.T) {
	cases := []struct {
		method, path string
		statusCode   int
		contentType  string
	}{
		{http.MethodGet, "/", http.StatusOK, "text/html"},
		{http.MethodGet, "/lib/libraries.min.js", http.StatusOK, "javascript"},
		{http.MethodGet, "/lib/LICENSES.txt", http.StatusOK, "text/plain"},
		{http.MethodGet, "/lib/", http.StatusNotFound, "text/plain"},
		{http.MethodGet, "/missing", http.StatusNotFound, "text/plain"},
		{http.MethodPost, "/", http.StatusMethodNotAllowed, "text/plain"},
	}
	for _, testCase := range cases {
		response := httptest.NewRecorder()
		web.NewHandler().ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), testCase.method, testCase.path, nil))
		assert.Equal(t, testCase.statusCode, response.Code, testCase)
		assert.Contains(t, response.Header().Get("Content-Type"), testCase.contentType, testCase)
		if testCase.statusCode == http.StatusOK {
			assert.Contains(t, response.Header().Get("Content-Security-Policy"), "default-src 'none'", testCase)
		}
	}
}
