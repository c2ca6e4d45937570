package directory

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestErrorsHaveNoCredential(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.Empty(t, request.Referer())
		switch request.URL.Query().Get("case") {
		case "redirect":
			http.Redirect(writer, request, request.URL.String(), http.StatusFound)
		case "location":
			writer.Header().Set("Location", "/%zz?"+request.URL.RawQuery)
			writer.WriteHeader(http.StatusFound)
		case "echo":
			_, _ = fmt.Fprint(writer, "error: invalid key ", request.URL.Query().Get("api_key"))
		default:
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	location := strings.Replace(server.URL, "//", "//SECRET1:SECRET2@", 1) + "/SECRET3/peers?api_key=SECRET4"
	requireError := func(location, expected string) {
		_, err := (&Reader{Location: location}).ReadListing(t.Context(), nil)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), "SECRET")
	}
	requireError(location, "returned 403 Forbidden")
	requireError(location+"&case=redirect", "redirects")
	requireError(location+"&case=echo", "expected a header")
	requireError(location+"&case=location", "Location")
	requireError("x"+location, "expected an http")
	requireError("peers?api_key=SECRET4", "no such file")
	server.Close()
	requireError(location, "refused")
}

func TestURLWithoutSchemeIsNotRepeatedInError(t *testing.T) {
	for _, location := range []string{
		"crawler:secret@crawler.invalid:80/peers", "crawler.invalid/v3/secret", "//secret@crawler.invalid", "https:/crawler.invalid/secret",
	} {
		_, err := (&Reader{Location: location}).ReadListing(t.Context(), nil)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
		require.ErrorContains(t, err, "no such file")
	}
}
