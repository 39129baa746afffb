package gateway

import (
	"mime"
	"net/http"
	"strings"

	"larkmoor.example/picket/internal/base/refusal"
)

// contentTypes are those that Connect serves, given the codecs.
var contentTypes = func() map[string]bool {
	types := map[string]bool{"application/grpc": true, "application/grpc-web": true}
	for _, c := range codecs {
		for _, protocol := range []string{"application/", "application/grpc+", "application/grpc-web+"} {
			types[protocol+c.name] = true
		}
	}
	return types
}()

func isServedType(contentType string) bool {
	if contentTypes[contentType] {
		return true
	}
	base, parameters, err := mime.ParseMediaType(contentType)
	return err == nil && contentTypes[strings.ToLower(mime.FormatMediaType(base, parameters))]
}

// explainProtocol says why a request is in none of the API's protocols. Connect would send only a status, and a caller
// who prints the answer would take the silence for success.
func explainProtocol(service http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch contentType := r.Header.Get("Content-Type"); {
		case r.Method != http.MethodPost:
			w.Header().Set("Allow", http.MethodPost)
			refuseUnread(withStatus{w, http.StatusMethodNotAllowed}, r,
				refusal.Invalid("every call is a POST, and this is a %.20s; nothing was done", r.Method))
		case !isServedType(contentType):
			refuseUnread(withStatus{w, http.StatusUnsupportedMediaType}, r, refusal.Invalid(
				"the Content-Type is %.80q; send application/json or application/proto, or use gRPC; nothing was done", contentType))
		default:
			service.ServeHTTP(w, r)
		}
	})
}

// withStatus answers with its own status, whatever its user asks for.
type withStatus struct {
	http.ResponseWriter
	status int
}

func (w withStatus) WriteHeader(int) { w.ResponseWriter.WriteHeader(w.status) }

// Unwrap is for http.ResponseController.
func (w withStatus) Unwrap() http.ResponseWriter { return w.ResponseWriter }
