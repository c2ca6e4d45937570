package security

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRequest(host, headerName, headerValue string) *http.Request {
	return &http.Request{Method: http.MethodGet, Host: host, Header: http.Header{headerName: {headerValue}}}
}

func TestTokensGrantPermissions(t *testing.T) {
	directory := issueCluster(t)
	admin, err := LoadClient(filepath.Join(directory, AdminDirectory))
	require.NoError(t, err)
	reader, err := LoadClient(filepath.Join(directory, ReaderDirectory))
	require.NoError(t, err)
	for index, c := range []struct {
		node, token string
		publicRead  bool
		required    Permission
		expected    error
	}{
		{"c0", "", false, PermissionNone, nil},
		{"c0", "", false, PermissionRead, ErrUnauthenticated},
		{"c0", admin.Token + "x", false, PermissionRead, ErrUnauthenticated},
		{"c0", reader.Token, false, PermissionRead, nil},
		{"c0", reader.Token, false, PermissionAdmin, ErrForbidden},
		{"c0", admin.Token, false, PermissionRead, nil},
		{"c0", admin.Token, false, PermissionAdmin, nil},
		{"c0", "", true, PermissionRead, nil},
		{"c0", "", true, PermissionAdmin, ErrUnauthenticated},
		{"p0", "", false, PermissionRead, ErrUnauthenticated},
		{"p0", reader.Token, false, PermissionRead, nil},
	} {
		access := loadCredentials(t, directory, c.node).GetAccess(c.publicRead)
		err := access.Authorize(newRequest("c0.example.org", "Authorization", "Bearer "+c.token), c.required)
		require.ErrorIs(t, err, c.expected, "case %d", index)
	}
}

func TestLoopbackAccessRejectsOtherSites(t *testing.T) {
	for request, expected := range map[*http.Request]error{
		newRequest("[::1]:7400", "Accept", "*/*"):                       nil,
		newRequest("localhost:7400", "Sec-Fetch-Site", "same-origin"):   nil,
		newRequest("localhost:7400", "Sec-Fetch-Site", "cross-site"):    ErrForbidden,
		newRequest("127.0.0.1:7400", "Origin", "https://example.org"):   ErrForbidden,
		newRequest("example.org:7400", "Sec-Fetch-Site", "same-origin"): ErrForbidden,
	} {
		require.ErrorIs(t, Access{}.Authorize(request, PermissionRead), expected, "%s %v", request.Host, request.Header)
	}
}
