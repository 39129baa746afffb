package importer_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A host is a site on which all roots but one were imported from elsewhere.
type host struct {
	*site
	root string
}

func (h host) ListRoots(ctx context.Context, req *picketv1.ListRootsRequest) (*picketv1.ListRootsResponse, error) {
	resp, err := h.site.ListRoots(ctx, req)
	for _, root := range resp.GetRoots() {
		if root.GetName() != h.root {
			root.Host = "the host of " + root.GetName()
		}
	}
	return resp, err
}

func (s *site) loadFromOwnHosts(roots ...string) (report *importer.Report) {
	s.t.Helper()
	for _, root := range roots {
		var err error
		if report, err = importer.Import(s.t.Context(), host{s, root}, []string{s.path(root)}, importer.Options{Folders: true}); err != nil {
			require.ErrorContains(s.t, err, "run it through OCR")
		}
	}
	return report
}

func TestWhatMovesBetweenHostsIsWalledWhicheverImportsFirst(t *testing.T) {
	body := paragraphs("body", 6)
	for name, c := range map[string]struct {
		to   string
		move func(s *site, to string)
	}{
		"file":   {"share/b.md", func(s *site, to string) { s.move("legal/case/a.md", to) }},
		"edited": {"share/b.md", func(s *site, to string) { s.remove("legal/case/a.md"); s.write(to, body[1:]...) }},
		"clause": {"share/index.md", func(s *site, to string) {
			s.write("legal/case/a.md", body[1:]...)
			s.write(to, "x", "y", "z", body[0])
		}},
		"scan": {"share/b.pdf", func(s *site, to string) { s.move("legal/case/scan.pdf", to) }},
		"OCR":  {"share/b.pdf", func(s *site, to string) { s.remove("legal/case/scan.pdf"); s.writePDF(to, picture(1)+textLayer) }},
	} {
		for _, order := range [][]string{{"share"}, {"legal", "share"}} {
			t.Run(fmt.Sprint(name, order), func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				s.write("legal/index.md", "index")
				s.write("legal/case/a.md", body...)
				s.writePDF("legal/case/scan.pdf", picture(1))
				s.write("share/index.md", "x", "y", "z")
				s.loadFromOwnHosts("legal", "share")
				s.relate("doc:legal/case/a.md", "blocked", "user:ben")
				s.relate("doc:legal/case/scan.pdf", "blocked", "user:ben")
				s.relate("folder:legal/case", "blocked", "user:cy")
				c.move(s, c.to)
				s.write("share/unrelated.md", "unrelated")
				s.loadFromOwnHosts(order...)
				s.requireWalled(c.to)
				require.Contains(t, s.rows(), "doc:"+c.to+",blocked,user:cy")
				s.loadFromOwnHosts("share")
				s.loadFromOwnHosts("legal", "share")
				s.requireWalled(c.to)
				require.Empty(t, s.restrictionsOf("doc:share/unrelated.md"))
				require.Empty(t, s.restrictionsOf("folder:share"))
			})
		}
	}
}

func TestARetractedClauseFromAnotherHostIsNotServed(t *testing.T) {
	s := newSite(t)
	s.writeWith("legal/a.md", floodClause)
	s.loadFromOwnHosts("legal")
	require.NoError(t, s.Retract("legal/a.md", 4))
	s.writeWith("legal/a.md", "")
	s.writeWith("share/b.md", floodClause)
	s.loadFromOwnHosts("share")
	require.False(t, s.servesFlood("share/b.md"))
	require.Len(t, servedParagraphs(s)["share/b.md"], 4)
}

func TestOnlyTheFirstCopyFromAnotherHostIsClosedAndItStaysLifted(t *testing.T) {
	s := newSite(t)
	s.writeWith("legal/a.md", floodClause)
	s.loadFromOwnHosts("legal")
	s.relate("doc:legal/a.md", "blocked", "user:ben")
	s.writeWith("share/b.md", floodClause)
	s.loadFromOwnHosts("share")
	s.requireWalled("share/b.md")
	require.Equal(t, []string{"doc:legal/a.md"}, s.giversOf("doc:share/b.md"))
	s.release("doc:share/b.md")
	s.writeWith("share/b.md", floodClause+"\n\n"+prose("more"))
	s.writeWith("share/c.md", floodClause)
	s.loadFromOwnHosts("legal", "share", "legal")
	require.Empty(t, s.restrictionsOf("doc:share/b.md"))
	require.Empty(t, s.restrictionsOf("doc:share/c.md"))
	require.True(t, s.servesFlood("legal/a.md"))
}

func TestAStaleFileWithAnotherHostsTextIsRefusedAsOnOneHost(t *testing.T) {
	advice := paragraphs("advice", 6)
	for name, stale := range map[string][]string{"clause": {"x", "y", "z", advice[0]}, "whole": advice} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.write("legal/advice.md", advice...)
			s.write("share/handbook.md", "x", "y", "z")
			s.loadFromOwnHosts("share", "legal", "share")
			s.write("share/handbook.md", stale...)
			s.backdate("share/handbook.md")
			_, err := importer.Import(t.Context(), host{s, "share"}, []string{s.path("share")}, importer.Options{Folders: true})
			require.ErrorContains(t, err, `text that is in "legal/advice.md"`)
			_, onOneHost := s.try(importer.Options{Folders: true}, "share")
			require.ErrorContains(t, onOneHost, `text that is in "legal/advice.md"`)
			require.Len(t, servedParagraphs(s)["share/handbook.md"], 3)
		})
	}
}

// withTemplateOnBothHosts walls the folder that has the other host's copy.
func withTemplateOnBothHosts(t *testing.T) (s *site, terms []string) {
	s, terms = newSite(t), paragraphs("terms", 4)
	s.write("share/templates/terms.md", terms...)
	s.write("legal/index.md", "index")
	s.write("legal/readme.md", "readme")
	s.write("legal/smith/terms.md", terms...)
	s.loadFromOwnHosts("share", "legal")
	s.relate("folder:legal/smith", "blocked", "user:ben")
	return s, terms
}

func TestACopyOfALocalTemplateTakesNoWallFromAnotherHosts(t *testing.T) {
	s, terms := withTemplateOnBothHosts(t)
	s.write("share/jones/terms.md", terms...)
	s.write("share/jones/letter.md", "letter")
	s.loadFromOwnHosts("share", "legal")
	require.Empty(t, s.restrictionsOf("folder:share/jones"))
	require.Empty(t, s.restrictionsOf("doc:share/jones/terms.md"))

	s.remove("legal/smith/terms.md")
	s.loadFromOwnHosts("legal")
	require.Equal(t, s.hasNoRule("share/templates/terms.md"), s.hasNoRule("share/jones/terms.md"))
	require.Empty(t, s.restrictionsOf("folder:share/jones"))
}

func TestATemplateMovesBetweenHostsWithItsFolder(t *testing.T) {
	s, _ := withTemplateOnBothHosts(t)
	s.write("legal/smith/advice.md", paragraphs("advice", 4)...)
	s.loadFromOwnHosts("legal")
	s.move("legal/smith", "share/matter")
	s.loadFromOwnHosts("share")
	require.Contains(t, s.rows(), "folder:share/matter,blocked,user:ben")
}

func TestAClauseThatBothHostsHadIsWalledUnlessItsNewReadersHadIt(t *testing.T) {
	s := newSite(t)
	s.writeWith("legal/a.md", floodClause)
	s.writeWith("share/b.md", floodClause)
	s.loadFromOwnHosts("legal", "share")
	s.relate("doc:legal/a.md", "blocked", "user:ben")
	s.writeWith("legal/a.md", "")
	s.relate("doc:share/c.md", "viewer", "user:ben")
	s.relate("doc:share/d.md", "viewer", "user:ana")
	s.relate("doc:share/b.md", "viewer", "user:ana")
	s.writeWith("share/c.md", floodClause)
	s.writeWith("share/d.md", floodClause)
	s.loadFromOwnHosts("share")
	s.requireWalled("share/c.md")
	require.NotContains(t, s.rows(), "doc:share/d.md,blocked,user:ben")
}
