package smb

import (
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
)

// A descriptor is a self-relative security descriptor, as in section 2.4.6 of MS-DTYP.
type descriptor struct {
	owner string
	// hasDACL is false for a null list, which lets everybody in. An empty one lets in nobody.
	hasDACL    bool
	dacl, sacl []ace
}

type ace struct {
	kind, flags byte
	mask        uint32
	// sid is empty unless the kind has it right after the mask.
	sid string
}

// The kinds of entries, from section 2.4.4.1.
const (
	allow            = 0x00
	deny             = 0x01
	allowIf          = 0x09
	denyIf           = 0x0A
	mandatoryLabel   = 0x11
	centralPolicy    = 0x13
	inheritOnly      = 0x08
	daclPresent      = 0x0004
	saclPresent      = 0x0010
	selfRelative     = 0x8000
	descriptorHeader = 20
	listHeader       = 8
)

var (
	le           = binary.LittleEndian
	errMalformed = errors.New("it is malformed")
)

func parseDescriptor(raw []byte) (d descriptor, err error) {
	if len(raw) < descriptorHeader || raw[0] != 1 || le.Uint16(raw[2:])&selfRelative == 0 {
		return d, errMalformed
	}
	control, owner, sacl, dacl := le.Uint16(raw[2:]), le.Uint32(raw[4:]), le.Uint32(raw[12:]), le.Uint32(raw[16:])
	if int(max(owner, sacl, dacl)) > len(raw) {
		return d, errMalformed
	}
	if owner != 0 {
		d.owner, err = parseSID(raw[owner:])
	}
	if err == nil && control&saclPresent != 0 && sacl != 0 {
		d.sacl, err = parseList(raw[sacl:])
	}
	if d.hasDACL = control&daclPresent != 0 && dacl != 0; err == nil && d.hasDACL {
		d.dacl, err = parseList(raw[dacl:])
	}
	return d, err
}

func parseList(raw []byte) (list []ace, err error) {
	if len(raw) < listHeader {
		return nil, errMalformed
	}
	size, count := int(le.Uint16(raw[2:])), le.Uint16(raw[4:])
	if size < listHeader || size > len(raw) {
		return nil, errMalformed
	}
	raw = raw[listHeader:size]
	for range count {
		const header = 8
		if len(raw) < header {
			return nil, errMalformed
		}
		e, size := ace{kind: raw[0], flags: raw[1], mask: le.Uint32(raw[4:])}, int(le.Uint16(raw[2:]))
		if size < header || size > len(raw) {
			return nil, errMalformed
		}
		if e.kind == allow || e.kind == deny || e.kind == allowIf || e.kind == denyIf {
			if e.sid, err = parseSID(raw[header:size]); err != nil {
				return nil, err
			}
		}
		list, raw = append(list, e), raw[size:]
	}
	return list, nil
}

func parseSID(raw []byte) (string, error) {
	const header = 8
	if len(raw) < header || raw[0] != 1 || len(raw) < header+4*int(raw[1]) {
		return "", errMalformed
	}
	var sid strings.Builder
	fmt.Fprintf(&sid, "S-1-%d", binary.BigEndian.Uint64(raw)&(1<<48-1))
	for i := range int(raw[1]) {
		fmt.Fprintf(&sid, "-%d", le.Uint32(raw[header+4*i:]))
	}
	return sid.String(), nil
}
