package confine

import (
	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
	"larkmoor.example/picket/internal/cluster/protocol"
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/gateway/read/export"
	"larkmoor.example/picket/internal/schema/wire"
)

// pageSubject keeps a listing's page tokens apart from all else that is sealed.
var pageSubject = []byte("a confined key's listing")

// withSealedPages runs a listing with its page tokens encrypted, since each has the stored key at which the next page begins.
func withSealedPages(tokens token.Codec, pageToken *string, run call) (connect.AnyResponse, error) {
	seals := protocol.InForce(wire.RulesProtocol) // a gateway of the last release could not open one
	if plain, ok := tokens.Open(*pageToken, pageSubject); ok {
		*pageToken = string(plain)
	} else if seals && *pageToken != "" { // it may also be from before the upgrade, or from just after a rotation
		return nil, refusal.New(connect.CodeAborted, export.ListingLost, "this gateway can't open page_token; start again without it")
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
		*next = tokens.Seal([]byte(*next), pageSubject)
	}
	return resp, nil
}
