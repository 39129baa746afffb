package gate

import (
	"context"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/schema/content"
)

// Check says which citations the user may still see, all at one snapshot.
func (r *Read) Check(ctx context.Context, citations []*picketv1.Citation) (*picketv1.CheckResponse, error) {
	resp := &picketv1.CheckResponse{Allowed: make([]bool, len(citations))}
	err := r.At(ctx, func(snap *Snapshot) {
		r.bound = snap.token
		snap.Warm(len(citations), func(i int) string { return citations[i].DocumentId })
		for i, c := range citations {
			latest, ok := snap.state.Latest(c.DocumentId)
			isPatched := latest.TextSince != 0 && latest.TextSince <= c.Version && c.Version < latest.Number
			if !ok || latest.Number != c.Version && !isPatched {
				continue
			}
			_, resp.Allowed[i] = snap.Admit(content.Key{Doc: c.DocumentId, ID: latest.Content}, c.Chunk, nil)
			if resp.Allowed[i] && (isPatched || latest.WithholdsAny()) {
				resp.LabelsWithheld = append(resp.LabelsWithheld, uint32(i))
			}
		}
	})
	if err != nil {
		return nil, err
	}
	resp.Snapshot = r.gate.tokens.Encode(r.bound)
	return resp, nil
}
