package security

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
)

// Permission is what an HTTP route requires.
type Permission int

// The permissions. Each includes the ones before it.
const (
	PermissionNone Permission = iota
	PermissionRead
	PermissionAdmin
)

// The errors of Access.Authorize.
var (
	ErrUnauthenticated = errors.New("missing or invalid token: send the header Authorization: Bearer TOKEN")
	ErrForbidden       = errors.New("forbidden")
)

// Access is the authorization policy of the HTTP API. The zero value is the policy
// without credentials: local programs may do anything, and other web sites nothing.
type Access struct {
	// ForwardTLS dials the leader's API. A forwarded request keeps the client's
	// token. ForwardTLS is nil without credentials.
	ForwardTLS *tls.Config

	requiresToken           bool
	publicRead              bool
	adminDigest, readDigest tokenDigest
}

// GetAccess returns the API's policy. With publicRead, reading needs no token.
func (c *Credentials) GetAccess(publicRead bool) Access {
	if c == nil {
		return Access{}
	}
	return Access{
		ForwardTLS:    c.ClientTLS(),
		requiresToken: true,
		publicRead:    publicRead,
		adminDigest:   c.adminDigest,
		readDigest:    c.readDigest,
	}
}

// Authorize returns ErrUnauthenticated or a wrapped ErrForbidden unless request
// has the required permission.
func (a Access) Authorize(request *http.Request, required Permission) error {
	if !a.requiresToken {
		return checkLocalRequest(request, required)
	}
	token := getBearerToken(request)
	isReader := a.readDigest.matchesToken(token)
	switch {
	case required == PermissionNone, a.adminDigest.matchesToken(token):
		return nil
	case required == PermissionRead && (a.publicRead || isReader):
		return nil
	case isReader:
		return fmt.Errorf("%w: this operation requires the admin token", ErrForbidden)
	default:
		return ErrUnauthenticated
	}
}

func getBearerToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	return ""
}

// checkLocalRequest protects a loopback API from pages in the operator's browser.
// DNS rebinding shows in the Host header, and a cross-site request in
// Sec-Fetch-Site or Origin. Reads are refused too, because some are expensive.
func checkLocalRequest(request *http.Request, required Permission) error {
	if !IsLoopbackHost((&url.URL{Host: request.Host}).Hostname()) {
		return fmt.Errorf("%w: Host %q is not on loopback, and the coordinator has no credentials", ErrForbidden, request.Host)
	}
	if required == PermissionNone {
		return nil
	}
	unsafeRequest := *request
	unsafeRequest.Method = http.MethodPost // CrossOriginProtection exempts GET
	if err := new(http.CrossOriginProtection).Check(&unsafeRequest); err != nil {
		return fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	return nil
}
