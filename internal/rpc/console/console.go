// Package console is the page that an operator watches: what is wrong, each chain's
// blocks by level, each cascade, why a block stands where it does, and the health of
// the nodes and the validators.
//
// The page is static, and needs no build step. It only reads, and it learns everything
// from the public JSON-RPC methods and metrics of the validator that served it, so it
// can show nothing that a client would not be told.
package console

import (
	"embed"
	"net/http"
)

//go:embed static
var files embed.FS

// policy keeps the page from loading or calling anything but its own validator.
// Halt reasons and node names are other people's text.
const policy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// Handler serves the console at "/" and its files below "/static/". The page
// posts its JSON-RPC calls to the address that it was loaded from.
func Handler(timeline *Timeline) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) {
		http.ServeFileFS(w, r, files, "static/index.html")
	})
	mux.Handle("GET /timeline", timeline)
	mux.Handle("GET /static/{file}", http.FileServerFS(files))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-cache")
		r.Header.Del("Range") // The files are small, and a request for many ranges draws a large and costly reply.
		mux.ServeHTTP(w, r)
	})
}
