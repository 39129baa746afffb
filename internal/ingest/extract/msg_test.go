package extract

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

// storageOf takes properties by their ids: numbers, and strings without Unicode.
func storageOf(header int, properties map[uint16]any) *storage {
	s, table := newStorage(), make([]byte, header)
	for id, value := range properties {
		switch value := value.(type) {
		case int:
			table = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(table, uint64(id)<<16|3), uint64(value))
		case string:
			s.streams[streamName(id, typeNarrow)] = []byte(value)
		case []byte:
			s.streams[streamName(id, typeBytes)] = value
		}
	}
	s.streams["__properties_version1.0"] = table
	return s
}

func TestAnOutlookFileWithoutUnicodeIsInItsLocalesCodePage(t *testing.T) {
	const propLocale = 0x3ff1
	for want, properties := range map[string]map[uint16]any{
		"Ущерб":  {propSubject: "\xd3\xf9\xe5\xf0\xe1", propBodyCodePage: 20866, propLocale: 1049},
		"Крыша":  {propSubject: "\xca\xf0\xfb\xf8\xe0", propBodyCodePage: 20866},
		"Schäde": {propSubject: "Sch\xe4de", propBodyCodePage: 65001, propLocale: 1031},
		"Zoë":    {propSubject: "Zoë", propBodyCodePage: 65001},
		"洪水":     {propSubject: "\x8d\x5e\x90\x85", propBodyCodePage: 50220},
		"Łódź":   {propSubject: "\xa3\xf3d\x9f", propCodePage: 1250, propLocale: 1049},
	} {
		m, err := readStorage(storageOf(topHeader, properties))
		require.NoError(t, err)
		require.Equal(t, want, m.Subject)
	}
}

func TestOnlyPicturesWithinAnOutlookFilesBodyAreLeftOut(t *testing.T) {
	top := storageOf(topHeader, nil)
	for name, data := range map[string]string{"survey.txt": "Slates.", "logo.png": "x", "ATT001": "GIF89a"} {
		top.storages["__attach_version1.0_"+name] = storageOf(otherHeader, map[uint16]any{propLongName: name, propData: []byte(data), propAttachmentFlags: 4})
	}
	m, err := readStorage(top)
	require.NoError(t, err)
	require.Equal(t, []Attachment{{Name: "survey.txt", Data: []byte("Slates.")}}, m.Attachments)
}

func readStorage(top *storage) (*Message, error) {
	return (&partBudget{Reading: &Reading{}}).readMSG(top, topHeader, 0)
}
