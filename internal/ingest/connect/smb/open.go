package smb

import (
	"strings"
	_ "unsafe" // for go:linkname

	"github.com/cloudsoda/go-smb2"
)

// The library opens everything without FILE_SHARE_DELETE, and has no option for that. Nobody could then rename or delete what
// the connector is reading, nor save it with Word. So this file makes the library's inner call itself.

// mirroredVersion is that of the library whose CreateRequest and createFile these two repeat. A test holds go.mod to it.
const mirroredVersion = "v0.0.0-20260918041005-0c5d69b69701"

type createRequest struct {
	_ struct { // the packet's header, which the library fills in
		_, _ uint16
		_    uint32
		_, _ uint16
		_    uint32
		_, _ uint64
		_    uint32
		_    uint64
	}
	_, _                                              uint8
	impersonation                                     uint32
	_                                                 uint64
	access, attributes, sharing, disposition, options uint32
	_                                                 string
	_                                                 int
	_                                                 []any
}

//go:linkname createFile github.com/cloudsoda/go-smb2.(*Share).createFile
func createFile(share *smb2.Share, name string, req *createRequest, followsLinks bool) (*smb2.File, error)

// open is for reading a file or folder, and keeps nobody else from anything. The values are in MS-SMB2 2.2.13.
func (c *session) open(name string) (*smb2.File, error) {
	const impersonate, genericRead, normal, shareAll, openExisting, synchronous = 2, 0x80000000, 0x80, 0x7, 1, 0x20
	req := &createRequest{impersonation: impersonate, access: genericRead, attributes: normal, sharing: shareAll, disposition: openExisting, options: synchronous}
	return createFile(c.share, strings.ReplaceAll(name, "/", `\`), req, true)
}
