package credential

import (
	"context"
	"crypto/rand"
	"maps"
	"net/url"
	"sync"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/base/refusal"
)

const (
	linkLife = time.Hour
	// maxLinks and maxLinksEach bound the unused links of a gateway, and those of one caller.
	maxLinks     = 4096
	maxLinksEach = 16
)

// Links hands a credential to a browser without putting it in an address, which the browser's history
// would keep. The address has a code instead, which one gateway exchanges for the credential, once.
type Links struct {
	// Console is the address of this gateway's console.
	Console string

	mu     sync.Mutex
	unused map[string]link // by code
}

type link struct {
	caller, credential string
	expires            time.Time
}

// CreateConsoleLink makes a link for the caller's own credential. A caller's newest links push out its oldest.
func (l *Links) CreateConsoleLink(
	ctx context.Context, _ *picketv1.CreateConsoleLinkRequest,
) (*picketv1.CreateConsoleLinkResponse, error) {
	caller, now := Of(ctx), time.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.unused == nil {
		l.unused = map[string]link{}
	}
	maps.DeleteFunc(l.unused, func(_ string, old link) bool { return now.After(old.expires) })
	if oldest, count := l.of(caller.Name); count >= maxLinksEach {
		delete(l.unused, oldest)
	}
	if len(l.unused) >= maxLinks {
		return nil, refusal.Overloaded("this gateway has too many unused console links; nothing was done")
	}
	code := rand.Text()
	l.unused[code] = link{caller: caller.Name, credential: caller.bearer, expires: now.Add(linkLife)}
	return &picketv1.CreateConsoleLinkResponse{Url: l.Console + "#" + url.Values{"code": {code}}.Encode()}, nil
}

// of counts a caller's links, and returns the code of the oldest.
func (l *Links) of(caller string) (oldest string, count int) {
	for code, held := range l.unused {
		if held.caller != caller {
			continue
		}
		if count++; count == 1 || held.expires.Before(l.unused[oldest].expires) {
			oldest = code
		}
	}
	return oldest, count
}

// Redeem returns the credential behind a code, the first time that it is asked.
func (l *Links) Redeem(code string) (credential string, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	found := l.unused[code]
	delete(l.unused, code)
	if time.Now().After(found.expires) {
		return "", false
	}
	return found.credential, true
}
