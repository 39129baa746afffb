package console

import (
	"context"
	"embed"
	"encoding/json"
	"io"
	"io/fs"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"larkmoor.example/picket/internal/gateway/credential"
)

// Path is where a gateway serves the console.
const Path = "/console/"

// policy lets the page load only its own files and call only its own gateway.
// With no trusted types at all, the browser refuses to parse any string as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var embedded embed.FS

// Mount adds the console's files to mux, and the calls that the page makes before it has a credential.
func Mount(
	mux *http.ServeMux, redeem func(code string) (credential string, ok bool),
	login func(context.Context) (credential.Login, error),
) {
	mux.HandleFunc("GET "+Path+"provider", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		found, err := login(r.Context())
		if connect.CodeOf(err) == connect.CodeUnauthenticated {
			http.Error(w, "staff sign-in is not set up", http.StatusNotFound)
			return
		}
		if err != nil {
			http.Error(w, "the sign-in provider, or the store that names it, doesn't answer", http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(found) // the browser has gone
	})
	mux.HandleFunc("POST "+Path+"redeem", func(w http.ResponseWriter, r *http.Request) {
		credential, ok := redeem(r.Header.Get("Picket-Link-Code"))
		if !ok {
			http.Error(w, "this link has been used, or has expired", http.StatusGone)
			return
		}
		w.Header().Set("Cache-Control", "no-store")
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		_, _ = io.WriteString(w, credential) // the browser has gone
	})
	static, _ := fs.Sub(embedded, "static") // the name is valid
	files := http.StripPrefix(Path, http.FileServerFS(static))
	mux.Handle("GET /{$}", http.RedirectHandler(Path, http.StatusFound))
	mux.HandleFunc("GET "+Path, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		if r.URL.Path == Path+"login.html" { // it calls the provider, and shows no document
			w.Header().Set("Content-Security-Policy", strings.Replace(policy, "connect-src 'self'", "connect-src *", 1))
		}
		w.Header().Set("Cross-Origin-Opener-Policy", "same-origin")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-store")
		files.ServeHTTP(w, r)
	})
}
