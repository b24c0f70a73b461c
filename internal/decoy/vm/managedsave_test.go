package vm

import (
	"bytes"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/digitalocean/go-libvirt"
	"github.com/digitalocean/go-libvirt/socket/dialers"
	"libvirt.org/go/libvirtxml"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/cluster/config"
)

// recordingConn keeps the requests of a libvirt client.
type recordingConn struct {
	net.Conn
	requests bytes.Buffer
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.requests.Write(data)
	return c.Conn.Write(data)
}

func (c *recordingConn) takeProcedures() (procedures []uint32) {
	const procedureOffset = 12
	for c.requests.Len() > 0 {
		request := c.requests.Next(int(binary.BigEndian.Uint32(c.requests.Bytes())))
		procedures = append(procedures, binary.BigEndian.Uint32(request[procedureOffset:]))
	}
	return procedures
}

// The QEMU driver resumes a domain from its image, but the test driver boots it, so the calls are checked.
func TestManagedSaveImageIsRemovedBeforeTheBoot(t *testing.T) {
	const createProcedure, removeProcedure = 9, 184
	observer, settings := startLibvirt(t)
	uri, _ := settings.ParseURI()
	socket, err := net.Dial("unix", uri.Query().Get("socket"))
	testenv.RequireNoError(t, err)
	defer socket.Close()
	conn := &recordingConn{Conn: socket}
	client := libvirt.NewWithDialer(dialers.NewAlreadyConnected(conn))
	testenv.RequireNoError(t, client.ConnectToURI(libvirt.TestDefault))

	settings.Domain = "saved"
	definition := buildDomain(config.DecoyHost{Interface: "decoy0", Address: netip.MustParseAddr("10.1.0.2"), VM: &config.VM{Libvirt: &settings}}, "/guest")
	definition.Type, definition.CPU, definition.OS.Type = "test", nil, &libvirtxml.DomainOSType{Type: "hvm"}
	description, err := definition.Marshal()
	testenv.RequireNoError(t, err)
	domain, err := client.DomainDefineXML(description)
	testenv.RequireNoError(t, err)
	testenv.RequireNoError(t, client.DomainCreate(domain))
	testenv.RequireNoError(t, client.DomainManagedSave(domain, 0))
	conn.takeProcedures()

	testenv.RequireNoError(t, libvirtMachine{settings: settings, interfaceName: "decoy0", taps: checkingLender{t, observer, domain}}.restartDomain(client, domain))
	if procedures := conn.takeProcedures(); !slices.Equal(procedures[len(procedures)-2:], []uint32{removeProcedure, createProcedure}) {
		t.Errorf("the reset called the procedures %v, expected %d and then %d", procedures, removeProcedure, createProcedure)
	}
}
