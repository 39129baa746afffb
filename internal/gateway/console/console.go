// Package console serves the web console: static files, which hold no data and need no
// credential, and the cluster's status, which is part of the API like all else that the page shows.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

// Path is where a gateway serves the console.
const Path = "/console/"

// policy lets the page load only its own files and call only its own gateway.
// With no trusted types at all, the browser refuses to parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embedded embed.FS

// Mount adds the console's files to mux.
func Mount(mux *http.ServeMux) {
	static, _ := fs.Sub(embedded, "static") // the name is valid
	files := http.StripPrefix(Path, http.FileServerFS(static))
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		files.ServeHTTP(w, r)
	})
}
