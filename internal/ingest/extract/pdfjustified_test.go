package extract

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// justified draws a text in a column of so many letters of Courier.
func justified(text string, left, width int) (stream string) {
	for words, y := strings.Fields(text), 700; len(words) > 0; y -= 12 {
		count := 1
		for count < len(words) && len(strings.Join(words[:count+1], " ")) <= width {
			count++
		}
		line, extra := strings.Join(words[:count], " "), 0.0
		if words = words[count:]; len(words) > 0 && count > 1 {
			extra = float64(6*(width-len(line))) / float64(count-1)
		}
		stream += fmt.Sprintf("BT /F 10 Tf %d %d Td %.2f Tw (%s) Tj ET\n", left, y, extra, line)
	}
	return stream
}

func readInCourier(t *testing.T, stream string) string {
	text, err := PDF(bytes.ReplaceAll(pdfOf("", "", stream), []byte("Helvetica"), []byte("Courier  ")))
	require.NoError(t, err)
	var all []string
	for _, p := range text.Paragraphs {
		all = append(all, p.Text)
	}
	return foldSpaces(strings.Join(all, " "))
}

func TestPDFReadsNarrowJustifiedProseAsProse(t *testing.T) {
	const prose = "The insurer shall indemnify the policyholder against accidental damage occurring during transportation, " +
		"notwithstanding any contributory negligence, provided that written notification reaches the underwriters " +
		"immediately afterwards and includes satisfactory documentary evidence."
	for width := 20; width <= 40; width++ {
		require.Equal(t, prose, readInCourier(t, justified(prose, 72, width)), width)
	}
	shouted := strings.ToUpper(prose)
	require.Equal(t, shouted, readInCourier(t, justified(shouted, 72, 24)))
}

func TestPDFKeepsATableThatIsAsWideAsItsProse(t *testing.T) {
	stream := justified("We pay up to the sums below", 72, 27)
	for i, row := range []string{"Fire                    500", "Flood                   250", "Theft                   100"} {
		stream += fmt.Sprintf("BT /F 10 Tf 72 %d Td 0 Tw (%s) Tj ET\n", 688-12*i, row)
	}
	require.Contains(t, readInCourier(t, stream), "Fire | 500 Flood | 250")
}
