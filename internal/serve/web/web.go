// Package web serves the embedded page, a client of the HTTP API.
//
// The page is plain JavaScript modules in static/. The only generated files are
// the third-party libraries in static/lib; they are committed, so a build needs no npm.
package web

//go:generate npm --prefix libraries ci
//go:generate npm --prefix libraries run build

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

//go:embed static
var staticFiles embed.FS

// contentSecurityPolicy forbids inline code, HTML parsing of strings (Trusted
// Types) and every request to another origin.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// NewHandler returns a handler for the page and its assets. They contain no map
// data, so the handler needs no authorization.
func NewHandler() http.Handler {
	return http.HandlerFunc(serveFile)
}

func serveFile(w http.ResponseWriter, r *http.Request) {
	name := path.Join("static", path.Clean("/"+r.URL.Path))
	if name == "static" {
		name = "static/index.html"
	}
	if info, err := fs.Stat(staticFiles, name); err != nil || info.IsDir() {
		http.NotFound(w, r)
		return
	}
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		w.Header().Set("Allow", "GET, HEAD")
		http.Error(w, "method "+r.Method+" is not one of GET, HEAD", http.StatusMethodNotAllowed)
		return
	}
	w.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	w.Header().Set("Referrer-Policy", "no-referrer")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeFileFS(w, r, staticFiles, name)
}
