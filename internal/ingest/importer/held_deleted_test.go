package importer_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/gateway/write/loading"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
)

// withCopy adds to a store the copy that a hold has kept of one version.
type withCopy struct {
	loading.Backend
	keptKey []byte
	content *picketv1.Document
}

const copyID = keys.CopyPrefix + "1"

func (b withCopy) Read(ctx context.Context, req *wire.GetRequest) (*wire.GetResponse, error) {
	resp, err := b.Backend.Read(ctx, req)
	for _, key := range req.GetKeys() {
		var value []byte
		switch {
		case slices.Equal(key, b.keptKey):
			value, _ = (&wire.KeptVersion{Copy: copyID}).MarshalVT()
		case slices.Equal(key, keys.VersionKey(copyID)):
			value, _ = (&wire.Version{Number: 1}).MarshalVT()
		default:
			continue
		}
		resp.Ops = append(resp.Ops, &wire.Op{Key: key, Value: value})
	}
	return resp, err
}

func (b withCopy) Content(ctx context.Context, id string, v *wire.Version) (*picketv1.Document, error) {
	if id == copyID {
		return b.content, nil
	}
	return b.Backend.Content(ctx, id, v)
}

func TestAHeldFileThatAnEarlierReleaseDeletedIsKnownByAllOfItsText(t *testing.T) {
	for name, meanwhile := range map[string]func(*site){
		"untouched": func(*site) {},
		"retracted": func(s *site) { require.NoError(s.t, s.Retract("hb/advice.md")) },
		"retracted, and found gone": func(s *site) {
			require.NoError(s.t, s.Retract("hb/advice.md"))
			s.remove("hb/other.md")
			s.load("hb")
		},
	} {
		t.Run(name, func(t *testing.T) { pasteFromHeldFile(t, meanwhile) })
	}
}

func pasteFromHeldFile(t *testing.T, meanwhile func(*site)) {
	s, secrets, hosts := newSite(t), paragraphs("secret", 100), paragraphs("hb/open", 10)
	s.write("hb/advice.md", secrets...)
	s.write("hb/other.md", paragraphs("other", 2)...)
	for _, host := range hosts {
		s.write(host+".md", paragraphs(host+"-", 4)...)
	}
	s.load("hb")
	s.relate("doc:hb/advice.md", "blocked", "user:ben")
	plain, content := s.Backend, s.live()["hb/advice.md"].GetContent()
	s.remove("hb/advice.md")
	s.load("hb")
	s.Rewrite("hb/advice.md", func(v *wire.Version) { v.Transfers = nil }) // that release recorded no cut
	s.Backend = withCopy{plain, keys.KeptKey("hb/advice.md", 1), content}
	meanwhile(s)
	for i, host := range hosts[1:] {
		s.write(host+".md", append(paragraphs(host+"-", 4), secrets[i])...)
		s.load("hb")
		s.requireWalled(host + ".md")
		if i == 3 {
			s.Backend = plain // the hold has ended
		}
	}
	require.Empty(t, s.restrictionsOf("doc:"+hosts[0]+".md"))
}
