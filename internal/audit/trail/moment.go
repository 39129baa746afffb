package trail

import (
	"larkmoor.example/picket/internal/consistency/token"
	"larkmoor.example/picket/internal/schema/wire"
)

// Moment returns a token as entries hold it.
func Moment(t token.Token) *wire.Moment {
	p, v := t.Pair[token.Permissions], t.Pair[token.Versions]
	return &wire.Moment{
		PermissionHistory:  p.History,
		PermissionRevision: p.Revision,
		VersionHistory:     v.History,
		VersionRevision:    v.Revision,
		Time:               t.Time,
	}
}

// Token undoes Moment.
func Token(m *wire.Moment) token.Token {
	return token.Token{Time: m.GetTime(), Pair: token.Pair{
		token.Permissions: {History: m.GetPermissionHistory(), Revision: m.GetPermissionRevision()},
		token.Versions:    {History: m.GetVersionHistory(), Revision: m.GetVersionRevision()},
	}}
}
