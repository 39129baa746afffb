package credential

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// checkAccessToken makes the checks of RFC 9068 for a token that was issued for this service, allowing for
// the providers that don't mark its type. It must act for a person, and be no other token of the same key.
func (c claims) checkAccessToken(tokenType string, now time.Time) error {
	switch {
	case !slices.Contains([]string{"", "jwt", "at+jwt"}, tokenType):
		return fmt.Errorf("it is no access token: its type is %q", tokenType)
	case c.has("cnf"), c.has("token_use") && c.text("token_use") != "access":
		return errors.New("it is no bearer token: it is bound to a key, or is for another use")
	case c.has("typ") && !strings.EqualFold(c.text("typ"), "bearer"), tokenType != "at+jwt" && (c.has("at_hash") || c.has("c_hash")):
		return errors.New("it is no access token: it has the marks of an ID token or a refresh token")
	case c.isFromTheFuture(now):
		return errors.New("it was issued in the future")
	case c.has("events"), tokenType != "at+jwt" && !c.has("scope") && !c.has("scp"):
		return errors.New("it is no access token for a person: it has no scope")
	case c.text("sub") == c.application(), strings.EqualFold(c.text("idtyp"), "app"),
		c.text("gty") == "client-credentials":
		return errors.New("it was issued to an application for itself, and names no person")
	}
	return nil
}
