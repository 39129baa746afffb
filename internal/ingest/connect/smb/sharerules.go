package smb

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"unicode/utf16"

	"github.com/cloudsoda/go-smb2"

	"larkmoor.example/picket/internal/ingest/connect/filetree"
)

// A share has rules of its own, which only the server service tells: NetrShareGetInfo at level 502, in MS-SRVS.
// The library has no such call, so here are its two exchanges of DCE/RPC.

const (
	packetRequest  = 0
	packetResponse = 2
	packetBind     = 11
	packetBindAck  = 12
	lastFragment   = 2
	packetHeader   = 16
	largestPacket  = 4280
)

// These are the interfaces srvsvc 3.0 and lsarpc 0.0, and the encoding NDR 2.
var (
	interfaces = map[string][]byte{
		"srvsvc": []byte("\xc8\x4f\x32\x4b\x70\x16\xd3\x01\x12\x78\x5a\x47\xbf\x6e\xe1\x88\x03\x00\x00\x00"),
		"lsarpc": []byte("\x78\x57\x34\x12\x34\x12\xcd\xab\xef\x00\x01\x23\x45\x67\x89\xab\x00\x00\x00\x00"),
	}
	ndrSyntax = []byte("\x04\x5d\x88\x8a\xeb\x1c\xc9\x11\x9f\xe8\x08\x00\x2b\x10\x48\x60\x02\x00\x00\x00")
)

// shareRules returns a share's descriptor, or nil if it has none.
func (c *session) shareRules(share string) ([]byte, error) {
	const getInfo, level, noServer = 16, 502, 0
	name := append(utf16.Encode([]rune(share)), 0)
	stub := words(noServer, uint32(len(name)), 0, uint32(len(name)))
	for _, unit := range append(name, make([]uint16, len(name)%2)...) {
		stub = le.AppendUint16(stub, unit)
	}
	stub = append(stub, words(level)...)
	answer, err := c.call("srvsvc", getInfo, stub)
	if err != nil {
		return nil, err
	}
	return parseShareInfo(answer)
}

// mayBeUnix is false only if the server says that it runs another system: NetrServerGetInfo at level 101. Samba says that it is Unix.
func (c *session) mayBeUnix() (bool, error) {
	const getServerInfo, level, noServer, typeAt, unix = 21, 101, 0, 24, 0x800
	answer, err := c.call("srvsvc", getServerInfo, words(noServer, level))
	return len(answer) < typeAt+8 || le.Uint32(answer[len(answer)-4:]) != 0 || le.Uint32(answer[typeAt:])&unix != 0, err
}

// call opens a service's pipe at its first use. That ends with the session.
func (c *session) call(service string, operation uint32, stub []byte) ([]byte, error) {
	if c.pipes[service] == nil {
		ipc, err := c.Mount("IPC$")
		if err != nil {
			return nil, err
		}
		pipe, err := ipc.OpenFile(service, os.O_RDWR, 0o666)
		if err != nil {
			return nil, err
		}
		const oneContext, oneSyntax = 1, 1 << 16
		body := slices.Concat(words(largestPacket<<16|largestPacket, 0, oneContext, oneSyntax), interfaces[service], ndrSyntax)
		if _, err := exchange(pipe, packetBind, packetBindAck, body); err != nil {
			return nil, err
		}
		c.pipes[service] = pipe
	}
	return exchange(c.pipes[service], packetRequest, packetResponse, append(words(uint32(len(stub)), operation<<16), stub...))
}

func words(values ...uint32) (b []byte) {
	for _, value := range values {
		b = le.AppendUint32(b, value)
	}
	return b
}

// exchange sends one packet, and returns the joined bodies of the answer's fragments.
func exchange(pipe *smb2.File, kind, answerKind byte, body []byte) (answer []byte, _ error) {
	const version, wholePacket, littleEndian, callID = 5, 3, 0x10, 1
	packet := slices.Concat([]byte{version, 0, kind, wholePacket}, words(littleEndian, uint32(packetHeader+len(body)), callID), body)
	if _, err := pipe.WriteAt(packet, 0); err != nil {
		return nil, err
	}
	const bodyAt, longestAnswer = packetHeader + 8, 1 << 20
	for fragment := make([]byte, largestPacket); len(answer) < longestAnswer; {
		n, err := pipe.ReadAt(fragment, 0)
		if err != nil {
			return nil, err
		}
		if n < bodyAt || fragment[2] != answerKind || fragment[4] != littleEndian || int(le.Uint16(fragment[8:])) != n {
			break
		}
		if answer = append(answer, fragment[bodyAt:n]...); fragment[3]&lastFragment != 0 {
			return answer, nil
		}
	}
	return nil, errors.New("the server has refused the call")
}

// parseShareInfo reads a SHARE_INFO_502_I, which its strings, its descriptor and the call's status follow.
func parseShareInfo(answer []byte) ([]byte, error) {
	const accessDenied = 5
	switch {
	case len(answer) < 4:
		return nil, errMalformed
	case le.Uint32(answer[len(answer)-4:]) == accessDenied:
		return nil, fmt.Errorf("unless the account is one of a Windows server's Administrators, Power Users or Server Operators, %w", errRefused)
	case le.Uint32(answer[len(answer)-4:]) != 0:
		return nil, fmt.Errorf("the server has answered with the error %d", le.Uint32(answer[len(answer)-4:]))
	}
	rest := &ndrReader{rest: answer[:len(answer)-4]}
	var fields [12]int
	for i := range fields {
		fields[i] = rest.word()
	}
	const level, info, name, kind, remark, path, password, descriptor = 0, 1, 2, 3, 4, 8, 9, 11
	for _, text := range []int{name, remark, path, password} {
		if fields[text] != 0 {
			rest.skipText()
		}
	}
	var raw []byte
	if fields[descriptor] != 0 {
		raw = append([]byte{}, rest.take(rest.word())...)
	}
	if rest.isShort || len(rest.rest) > 0 || fields[level] != 502 || fields[info] == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	const special = 0x80000000
	if fields[kind]&special != 0 {
		return nil, errAdministrative
	}
	return raw, nil
}

// Who may enter an administrative share, such as D$, is a setting of the server's that no call tells.
const errAdministrative = filetree.Unreadable("it is an administrative share, whose rules the server doesn't show; connect a share that your users have")

// An ndrReader takes an answer apart. Past its end it gives zeros, and sets isShort.
type ndrReader struct {
	rest    []byte
	isShort bool
}

// take also passes over the padding up to the next word.
func (r *ndrReader) take(n int) []byte {
	r.isShort = r.isShort || n > len(r.rest)
	taken := r.rest[:min(n, len(r.rest))]
	r.rest = r.rest[min((n+3)&^3, len(r.rest)):]
	return taken
}

func (r *ndrReader) word() int { return int(le.Uint32(append(slices.Clone(r.take(4)), 0, 0, 0, 0))) }

func (r *ndrReader) skipText() {
	r.take(8)
	r.take(2 * r.word())
}
