package confine

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/schema/wire"
)

// sealedPage begins a page token that is encrypted, and is the version of that format.
const sealedPage = "sealed1."

// withSealedPages runs a listing with its page tokens encrypted, since each has the stored key at which the next page begins.
func withSealedPages(secret []byte, pageToken *string, run call) (connect.AnyResponse, error) {
	aead, err := pageCipher(secret)
	if err != nil {
		return nil, err
	}
	seals := protocol.InForce(wire.RulesProtocol) // a gateway of the last release could not open one
	if encoded, isSealed := strings.CutPrefix(*pageToken, sealedPage); isSealed {
		sealed, _ := base64.RawURLEncoding.DecodeString(encoded) // a damaged one doesn't open
		plain, err := aead.Open(nil, nil, sealed, nil)
		if err != nil {
			return nil, refusal.Invalid("page_token is damaged, or another cluster's")
		}
		*pageToken = string(plain)
	} else if seals && *pageToken != "" {
		return nil, refusal.New(connect.CodeAborted, export.ListingLost, "page_token is not one of this key's; start again without it")
	}
	resp, err := run()
	if err != nil || !seals {
		return resp, err
	}
	var next *string
	switch page := resp.Any().(type) {
	case *picketv1.ListDocumentsResponse:
		next = &page.NextPageToken
	case *picketv1.ListPermissionsResponse:
		next = &page.NextPageToken
	}
	if *next != "" {
		*next = sealedPage + base64.RawURLEncoding.EncodeToString(aead.Seal(nil, nil, []byte(*next), nil))
	}
	return resp, nil
}

func pageCipher(secret []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, secret, nil, sealedPage, 32)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
