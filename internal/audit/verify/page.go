package verify

import (
	_ "embed"
	"html/template"
	"io"
	"time"

	"larkmoor.example/picket/internal/base/release"
)

//go:embed page.html
var pageSource string

// WritePage writes the report as one HTML page that needs no other file.
func (r *Report) WritePage(out io.Writer, opts Options, cluster string) error {
	page, err := template.New("").Parse(pageSource)
	if err != nil {
		return err
	}
	when := func(t time.Time, unset string) string {
		if t.IsZero() {
			return unset
		}
		return t.UTC().Format("2006-01-02 15:04:05 UTC")
	}
	now := when(time.Now(), "")
	return page.Execute(out, map[string]any{
		"Report": r, "Cluster": cluster, "Version": release.Version(), "Written": now, "AllText": opts.AllText,
		"From": when(opts.From, "the start of the kept history"), "To": when(opts.To, now),
	})
}
