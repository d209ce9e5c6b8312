// Package dashboard serves the embedded web dashboard. The files hold no cluster data: the page reads it from the
// public API and /metrics, with the visitor's own credentials.
//
// static/app.js is built from web/src by "npm run build" in the repository root.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed static
var files embed.FS

// contentSecurityPolicy forbids external resources, inline code, framing and every DOM sink that parses markup.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// NewHandler returns the handler for the path "/".
func NewHandler() http.Handler {
	static, err := fs.Sub(files, "static")
	if err != nil {
		panic(err) // The path is a valid constant.
	}
	fileServer := http.FileServerFS(static)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
