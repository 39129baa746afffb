package scim

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"connectrpc.com/connect"
	library "github.com/elimity-com/scim"
	scimerrors "github.com/elimity-com/scim/errors"
	"github.com/elimity-com/scim/optional"

	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/gateway/credential"
	"larkmoor.example/picket/internal/schema/apijson"
)

// A group of 45,000 takes about a quarter of maxBody.
const maxBody = 16 << 20

// Handler serves all below credential.SCIMPath, at a gateway with the given URL.
func Handler(store Store, gatewayURL string) http.Handler {
	d, base, mux := directory{store}, gatewayURL+credential.SCIMPath, http.NewServeMux()
	var types []library.ResourceType
	for _, k := range []kind{users, groups} {
		types = append(types, library.ResourceType{
			ID: optional.NewString(k.name), Name: k.name, Endpoint: k.endpoint, Schema: k.schema,
		})
		e := endpoint{d, k, base}
		mux.Handle("GET "+k.endpoint, answer(http.StatusOK, e.list))
		mux.Handle("POST "+k.endpoint, answer(http.StatusCreated, e.post))
		mux.Handle("POST "+k.endpoint+"/.search", answer(http.StatusOK, e.search))
		mux.Handle("GET "+k.endpoint+"/{id}", answer(http.StatusOK, e.get))
		mux.Handle("PUT "+k.endpoint+"/{id}", answer(http.StatusOK, e.put))
		mux.Handle("PATCH "+k.endpoint+"/{id}", answer(http.StatusOK, e.patch))
		mux.Handle("DELETE "+k.endpoint+"/{id}", answer(http.StatusOK, e.delete))
	}
	config := &library.ServiceProviderConfig{
		SupportPatch: true, SupportFiltering: true, MaxResults: mostResults,
		AuthenticationSchemes: []library.AuthenticationScheme{
			{Type: library.AuthenticationTypeOauthBearerToken, Name: "Key", Description: "A Picket key", Primary: true},
		},
	}
	// It fails only without arguments.
	discovery, _ := library.NewServer(&library.ServerArgs{ServiceProviderConfig: config, ResourceTypes: types})
	for _, path := range []string{"/ServiceProviderConfig", "/Schemas", "/Schemas/{id}", "/ResourceTypes", "/ResourceTypes/{id}"} {
		mux.Handle("GET "+path, discovery)
	}
	for _, path := range []string{"/.search", "/Bulk", "/Me"} {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			Refuse(w, r, scimerrors.ScimError{Status: http.StatusNotImplemented, Detail: path + " is not supported; use /Users and /Groups"})
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		Refuse(w, r, scimerrors.ScimError{Status: http.StatusNotFound, Detail: "no such endpoint, or not with this method"})
	})
	return http.StripPrefix(credential.SCIMPath, mux)
}

type endpoint struct {
	directory
	kind kind
	base string
}

func (e endpoint) viewFor(r *http.Request) view {
	return e.view(r.Context(), e.kind, e.base, r.URL.Query())
}

func (e endpoint) list(r *http.Request) (object, error) { return e.viewFor(r).list() }
func (e endpoint) get(r *http.Request) (object, error)  { return e.viewFor(r).get(r.PathValue("id")) }

// search is list with its parameters in the body (RFC 7644, 3.4.3).
func (e endpoint) search(r *http.Request) (object, error) {
	body, err := e.bodyOf(r)
	if err != nil {
		return nil, err
	}
	query := r.URL.Query()
	for _, name := range []string{"filter", "attributes", "excludedAttributes", "startIndex", "count"} {
		if value := body.get(name); value != nil && asParameter(value) != "" {
			query.Set(name, asParameter(value))
		}
	}
	return e.view(r.Context(), e.kind, e.base, query).list()
}

// asParameter spells a value of JSON as a URL's query would have it.
func asParameter(value any) string {
	switch value := value.(type) {
	case float64:
		return strconv.FormatFloat(value, 'f', -1, 64)
	case []any:
		parts := make([]string, len(value))
		for i, item := range value {
			parts[i] = asParameter(item)
		}
		return strings.Join(parts, ",")
	}
	return fmt.Sprint(value)
}

func (e endpoint) post(r *http.Request) (object, error) {
	body, err := e.bodyOf(r)
	if err != nil {
		return nil, err
	}
	id, err := e.create(r.Context(), e.kind, e.kind.replacement(body))
	if err != nil {
		return nil, err
	}
	return e.viewFor(r).get(id)
}

func (e endpoint) put(r *http.Request) (object, error) {
	if err := e.change(r, e.kind.replacement); err != nil {
		return nil, err
	}
	return e.get(r)
}

// patch doesn't send a group back, which Entra asks, unless the request names attributes (RFC 7644, 3.5.2).
func (e endpoint) patch(r *http.Request) (object, error) {
	if err := e.change(r, e.kind.operations); err != nil || e.kind.isGroup() && !r.URL.Query().Has("attributes") {
		return nil, err
	}
	return e.get(r)
}

func (e endpoint) change(r *http.Request, editOf func(object) edit) error {
	body, err := e.bodyOf(r)
	if err != nil {
		return err
	}
	return e.update(r.Context(), e.kind, r.PathValue("id"), editOf(body))
}

func (e endpoint) delete(r *http.Request) (object, error) {
	return nil, e.remove(r.Context(), e.kind, r.PathValue("id"))
}

// An arrivedBody is one that has been read to its end.
type arrivedBody struct{ *bytes.Buffer }

func (arrivedBody) Close() error { return nil }

// AwaitBody returns once all of a request has arrived.
func AwaitBody(r *http.Request) error {
	data, err := readBody(r)
	r.Body = arrivedBody{bytes.NewBuffer(data)}
	return err
}

func readBody(r *http.Request) ([]byte, error) {
	if body, hasArrived := r.Body.(arrivedBody); hasArrived {
		return body.Bytes(), nil
	}
	data, err := io.ReadAll(io.LimitReader(r.Body, maxBody+1))
	if len(data) > maxBody {
		return nil, errTooLarge("the limit is %d bytes", maxBody)
	}
	return data, err
}

func (e endpoint) bodyOf(r *http.Request) (body object, _ error) {
	data, err := readBody(r)
	switch {
	case err != nil:
		return nil, err
	case !utf8.Valid(data): // decoding would garble a name, and its owner would never be suspended
		return nil, refusal.Invalid("the body must be UTF-8")
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	census := apijson.CountAll(data)
	if census.Err != nil {
		return nil, errTooLarge("%v", census.Err)
	}
	if err := admission.ChargeParts(r.Context(), census.Parts); err != nil {
		return nil, err
	}
	if json.Unmarshal(data, &body) != nil || body == nil {
		return nil, scimerrors.ScimErrorInvalidSyntax
	}
	return body, nil
}

// answer sends No Content for a nil object.
func answer(status int, serve func(*http.Request) (object, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if _, err := url.ParseQuery(r.URL.RawQuery); err != nil { // a filter that was passed over would match everybody
			Refuse(w, r, refusal.Invalid("the query is malformed: %v", err))
			return
		}
		switch body, err := serve(r); {
		case err != nil:
			Refuse(w, r, err)
		case body == nil:
			w.WriteHeader(http.StatusNoContent)
		default:
			for _, meta := range items(body["meta"]) {
				w.Header().Set("Location", meta.text("location"))
			}
			send(w, status, body)
		}
	}
}

func send(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/scim+json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // the client has gone
}

var statuses = map[connect.Code]int{
	connect.CodeInvalidArgument: http.StatusBadRequest, connect.CodeUnauthenticated: http.StatusUnauthorized,
	connect.CodePermissionDenied: http.StatusForbidden, connect.CodeResourceExhausted: http.StatusTooManyRequests,
	connect.CodeUnavailable: http.StatusServiceUnavailable,
}

// Refuse answers with any error, in SCIM's form.
func Refuse(w http.ResponseWriter, _ *http.Request, err error) {
	refused, ok := errors.AsType[scimerrors.ScimError](err)
	if !ok {
		refused = scimerrors.ScimError{Status: http.StatusInternalServerError, Detail: refusal.Message(err)}
		if status, known := statuses[connect.CodeOf(err)]; known {
			refused.Status = status
		}
	}
	if refused.Status == http.StatusBadRequest && refused.ScimType == "" {
		refused.ScimType = scimerrors.ScimTypeInvalidValue
	}
	if refused.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	send(w, refused.Status, refused)
}

func errTooLarge(format string, args ...any) error {
	return scimerrors.ScimError{Status: http.StatusRequestEntityTooLarge, Detail: fmt.Sprintf(format, args...)}
}

func errTaken(format string, args ...any) error {
	return scimerrors.ScimError{
		Status: http.StatusConflict, ScimType: scimerrors.ScimTypeUniqueness, Detail: fmt.Sprintf(format, args...),
	}
}
