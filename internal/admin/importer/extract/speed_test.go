package extract

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func BenchmarkALongTableWithoutProperties(b *testing.B) {
	file := wordFileOf(b, "<w:tbl>"+strings.Repeat("<w:tr><w:tc>"+para("Paid")+"</w:tc></w:tr>", 20_000)+"</w:tbl>")
	for b.Loop() {
		_, err := Word(file)
		require.NoError(b, err)
	}
}
