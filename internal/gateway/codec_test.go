package gateway

import (
	"context"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/admission"
	"larkmoor.example/picket/internal/gateway/lanes"
	"larkmoor.example/picket/internal/schema/validate"
)

// decode takes a body the way that a request does, and leaves its ticket open.
func decode(t *testing.T, lane *admission.Lane, c *codec, body string, m proto.Message) error {
	ticket, err := lane.Open("caller")
	require.NoError(t, err)
	require.NoError(t, c.Unmarshal([]byte(body), m))
	err = finishDecoding(context.WithValue(t.Context(), lanes.TicketKey{}, ticket), m)
	require.Zero(t, ticket.Bytes(), "a write would be taken for a bulk one")
	return err
}

func inField(number protowire.Number, inner string) string {
	return string(protowire.AppendString(protowire.AppendTag(nil, number, protowire.BytesType), inner))
}

func TestARequestPastALimitIsRefusedUndecoded(t *testing.T) {
	binary, json := codecs[0], codecs[1]
	not := ""
	for range 3000 {
		not = inField(8, not)
	}
	list := func(item string, n int) string { return "[" + strings.Repeat(item+",", n-1) + item + "]" }
	const tooMany = validate.MaxItems + 1
	for _, c := range []struct {
		codec       *codec
		m           proto.Message
		body, cause string
	}{
		{binary, &picketv1.SearchRequest{}, inField(30, inField(2, not)), "nested"},
		{json, &picketv1.SearchRequest{}, `{"where": {"a": ` + strings.Repeat(`{"not":`, 3000), "nested"},
		{json, &picketv1.SearchRequest{}, `{"within": ` + strings.Repeat(`[`, 5000), "nested"},
		{json, &picketv1.SearchRequest{}, `{"at_least": ` + list(`""`, validate.MaxParts+1) + `}`, "in all"},
		{binary, &picketv1.PutDocumentsRequest{}, strings.Repeat(inField(1, ""), tooMany), "documents has too many"},
		{binary, &picketv1.WritePermissionsRequest{}, strings.Repeat(inField(1, ""), tooMany), "changes has too many"},
		{json, &picketv1.RetractDocumentsRequest{}, `{"retractions": ` + list("{}", tooMany) + `}`, "retractions has too many"},
		{json, &picketv1.SetExpiryRequest{}, `{"documentIds": ` + list(`""`, tooMany) + `}`, "document_ids has too many"},
	} {
		err := decode(t, lanes.New(nil).Puts, c.codec, c.body, c.m)
		require.ErrorContains(t, err, c.cause)
		require.Equal(t, connect.CodeInvalidArgument, connect.CodeOf(err))
	}
}

func TestPartsAreChargedBeforeTheyAreDecoded(t *testing.T) {
	const changes = 2 * validate.MaxItems
	want := &picketv1.PreviewRequest{Write: &picketv1.WritePermissionsRequest{
		Changes: slices.Repeat([]*picketv1.PermissionChange{{}}, changes),
	}}
	for _, c := range codecs {
		body, err := c.Marshal(want)
		require.NoError(t, err)
		lane := admission.NewLane(admission.Limits{Open: 10, Bytes: changes * admission.PartBytes * 3 / 2})
		got := &picketv1.PreviewRequest{}
		require.NoError(t, decode(t, lane, c, string(body), got))
		require.True(t, proto.Equal(want, got))

		got = &picketv1.PreviewRequest{}
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(decode(t, lane, c, string(body), got)))
		require.Nil(t, got.Write)
	}
}

func TestAWriteWithAnUnknownFieldIsRefusedAtAnyDepthAndSize(t *testing.T) {
	unknown, padding := inField(1000, "a later condition"), inField(1, inField(1, strings.Repeat("x", 2*lanes.Uncounted)))
	for _, c := range []struct {
		m           proto.Message
		body, where string
	}{
		{&picketv1.WritePermissionsRequest{}, unknown, "WritePermissionsRequest has"},
		{&picketv1.WritePermissionsRequest{}, inField(1, "") + inField(1, inField(1, unknown)), "changes[1].add has"},
		{&picketv1.PutDocumentsRequest{}, padding + inField(1, unknown), "documents[1] has"},
		{&picketv1.RetractDocumentsRequest{}, inField(1, unknown), "retractions[0] has"},
		{&picketv1.SetSignInRequest{}, inField(1, unknown), "sign_in has"},
		{&picketv1.CreateKeyRequest{}, unknown, "CreateKeyRequest has"},
		{&picketv1.PreviewRequest{}, inField(1, unknown), "write has"},
	} {
		require.ErrorContains(t, decode(t, lanes.New(nil).Puts, codecs[0], c.body, c.m), c.where+" the unknown field 1000")
	}
	search := &picketv1.SearchRequest{}
	require.NoError(t, decode(t, lanes.New(nil).Puts, codecs[0], unknown, search))
	require.Empty(t, search.ProtoReflect().GetUnknown())
}
