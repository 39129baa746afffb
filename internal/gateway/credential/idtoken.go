package credential

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"larkmoor.example/picket/internal/schema/validate"
)

// maxClockSkew is how far ahead of a gateway a provider's clock may be. go-oidc allows as much for nbf.
const maxClockSkew = 5 * time.Minute

// claims is the payload of a token whose signature, issuer, audience and expiry have been verified.
type claims map[string]any

func (c claims) text(name string) string {
	text, _ := c[name].(string)
	return text
}

func (c claims) has(name string) bool {
	_, ok := c[name]
	return ok
}

// isTrue reads a boolean in each of the spellings that providers use.
func (c claims) isTrue(name string) bool {
	return slices.Contains([]string{"true", "1"}, strings.ToLower(fmt.Sprint(c[name])))
}

// clientClaims has the standard's name for the client that got a token, and those of RFC 9068, Okta and Entra's version 1.
var clientClaims = []string{"azp", "client_id", "cid", "appid"}

// application returns the client that got the token, if it says.
func (c claims) application() string {
	for _, name := range clientClaims {
		if c.has(name) {
			return c.text(name)
		}
	}
	return ""
}

// typeOf returns what a JWT calls itself, such as at+jwt or logout+jwt.
func typeOf(jwt string) (string, error) {
	encoded, _, _ := strings.Cut(jwt, ".")
	var header struct {
		Type string `json:"typ"`
	}
	raw, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || json.Unmarshal(raw, &header) != nil {
		return "", errors.New("its header is malformed")
	}
	return strings.TrimPrefix(strings.ToLower(header.Type), "application/"), nil
}

func checkIDTokenType(tokenType string) error {
	if !slices.Contains([]string{"", "jwt", "id_token+jwt"}, tokenType) {
		return fmt.Errorf("it is no ID token: its type is %q", tokenType)
	}
	return nil
}

// checkIDToken makes the checks of OIDC Core 3.1.3.7 that go-oidc leaves to its caller. It also refuses
// the other tokens that a provider signs with the same key, which the standard doesn't tell apart.
func (c claims) checkIDToken(clientID string, now time.Time) error {
	for _, name := range clientClaims {
		if c.has(name) && c.text(name) != clientID {
			return fmt.Errorf("it was issued to another application (%s)", name)
		}
	}
	if audiences, _ := c["aud"].([]any); len(audiences) > 1 && !c.has("azp") {
		return errors.New("it has several audiences, and no azp to say which application got it")
	}
	// Logout and security events have the first. Access tokens have the others.
	for _, name := range []string{"events", "scope", "scp", "azpacr", "appidacr"} {
		if c.has(name) && (name != "scp" || !c.isADFSIDToken()) {
			return fmt.Errorf("it is no ID token: it has the claim %s", name)
		}
	}
	// Keycloak, Cognito and Entra say in a claim what a token is.
	for name, want := range map[string]string{"typ": "id", "token_use": "id", "idtyp": "user"} {
		if c.has(name) && !strings.EqualFold(c.text(name), want) {
			return fmt.Errorf("it is no ID token: its %s is %q", name, c.text(name))
		}
	}
	if c.text("sub") == "" {
		return errors.New("it has no subject")
	}
	if c.isFromTheFuture(now) {
		return errors.New("it was issued in the future")
	}
	return nil
}

func (c claims) isFromTheFuture(now time.Time) bool {
	issued, _ := c["iat"].(float64)
	return issued > float64(now.Add(maxClockSkew).Unix())
}

// isADFSIDToken recognizes an ID token into which AD FS has copied the access token's claims, scp among them, as it
// does for the scope allatclaims. An ID token's auth_time is a number, while AD FS's access tokens spell out a date.
func (c claims) isADFSIDToken() bool {
	_, numeric := c["auth_time"].(float64)
	return numeric && c.has("apptype") && c.has("appid") && strings.HasSuffix(c.text("iss"), "/adfs")
}

// profileClaims are the standard claims that say what users like, and that no provider vouches for.
var profileClaims = []string{
	"name", "given_name", "family_name", "middle_name", "nickname", "profile", "picture", "website",
	"gender", "birthdate", "zoneinfo", "locale", "address",
}

func checkUserClaim(name string) error {
	if slices.Contains(profileClaims, name) {
		return fmt.Errorf("users can edit the claim %s, so it can't say who they are: choose sub or email", name)
	}
	return nil
}

// user returns the id in a claim, unless users could have put it there themselves.
func (c claims) user(claim string) (string, error) {
	user := c.text(claim)
	switch {
	case validate.ID("user", user) != nil:
		return "", fmt.Errorf("it names no user in its claim %s", claim)
	case claim == "email" && !c.vouchesForEmail():
		return "", errors.New("its email is not verified, and is not the user's sign-in name at Entra or Okta")
	case claim == "phone_number" && !c.isTrue("phone_number_verified"):
		return "", errors.New("its phone number is not verified")
	}
	return user, checkUserClaim(claim)
}

// vouchesForEmail goes by the provider's own word if the token has it. Entra sends that only as the optional
// claim xms_edov, and Okta leaves it out of the ID tokens of the code flow. At both, the sign-in name is the
// directory's to set while the address may be the user's, so an address counts if it is the sign-in name.
func (c claims) vouchesForEmail() bool {
	for _, verdict := range []string{"email_verified", "xms_edov"} {
		if c.has(verdict) {
			return c.isTrue(verdict)
		}
	}
	switch {
	case c.isOktas():
		return c.emailIs("preferred_username")
	case c.isOfEntraMember():
		return c.emailIs("upn") || c.emailIs("preferred_username")
	default:
		return false
	}
}

// emailIs ignores the case of ASCII letters. Folding any other letter changes the length.
func (c claims) emailIs(claim string) bool {
	email, name := c.text("email"), c.text(claim)
	return len(email) == len(name) && strings.EqualFold(email, name)
}

// isOktas can't go by the issuer, since an organization may have a domain of its own.
func (c claims) isOktas() bool { return c["ver"] == 1.0 && strings.HasPrefix(c.text("jti"), "ID.") }

// personalAccounts is Entra's tenant for the accounts that anyone can make.
const personalAccounts = "9188040d-6c67-4c5b-b112-36a304b66dad"

// entraIssuer matches a tenant's own issuer, of version 1 or 2, in each of Microsoft's clouds. It captures the tenant.
var entraIssuer = regexp.MustCompile(`^https://(?:login\.microsoftonline\.(?:com|us)|login\.partner\.microsoftonline\.cn|` +
	`sts\.windows\.net|sts\.chinacloudapi\.cn)/([0-9a-f-]{36})/(?:v2\.0)?$`)

// isOfEntraMember leaves out guests, whose names come from a directory that is not the issuer's.
func (c claims) isOfEntraMember() bool {
	tenant, issuer := c.text("tid"), entraIssuer.FindStringSubmatch(c.text("iss"))
	guest := c.isTrue("acct") || c.has("idp") && !strings.Contains(c.text("idp"), tenant)
	return issuer != nil && issuer[1] == tenant && tenant != personalAccounts && !guest
}
