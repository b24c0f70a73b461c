package e2e

import (
	"bytes"
	"encoding/base64"
	"net/netip"
	"net/smtp"
	"os"
	"strings"
	"testing"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/lab"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
	"decoysplice/internal/protocol/ssh/wire"
)

// readLoggedUpload returns the file contents in the inputs of the target's only
// session, and the size of that session's records as stored.
func (g *target) readLoggedUpload() (upload []byte, storedSize int) {
	deployment, err := g.LoadDeployment()
	testenv.RequireNoError(g.t, err)
	log, filter := reader.NewOffline(deployment.Captures), record.Filter{}
	testenv.RequireNoError(g.t, log.Read(g.t.Context(), record.Filter{Types: []record.Type{record.Event}}, func(entry reader.Entry) error {
		details, err := entry.DecodeEvent()
		if connect, ok := details.(event.Connect); ok && connect.Target == netip.AddrPortFrom(g.Address, g.Port) {
			filter.Sessions = []record.SessionID{entry.Session}
		}
		return err
	}))
	testenv.RequireNoError(g.t, log.ReadTail(g.t.Context(), &reader.Cursor{}, filter, func(records []record.Record) error {
		for _, stored := range records {
			storedSize += record.HeaderSize + len(stored.Payload)
		}
		return nil
	}))
	filter.Types = []record.Type{record.Input}
	testenv.RequireNoError(g.t, log.Read(g.t.Context(), filter, func(entry reader.Entry) error {
		input, err := entry.DecodeMessage()
		switch {
		case !input.Has(protocol.Opaque):
		case g.Protocol == "ssh" && input.Kind == shell.KindSFTP:
			fields := wire.NewReader(input.Data[9:]) // handle, offset and data of a write request
			_, _, _ = fields.ReadBytes(), fields.ReadUint32(), fields.ReadUint32()
			upload = append(upload, fields.ReadBytes()...)
		default:
			upload = append(upload, input.Data...)
		}
		return err
	}))
	return upload, storedSize
}

func (g *target) expectUploadStoredOnce(expected []byte) {
	g.t.Helper()
	upload, storedSize := g.readLoggedUpload()
	ratio := float64(storedSize) / float64(len(expected))
	g.t.Logf("%.3f log bytes per payload byte", ratio)
	if !bytes.Equal(upload, expected) || ratio > 1.2 {
		g.t.Errorf("the log has %d bytes and yields %d, expected one copy of the %d uploaded", storedSize, len(upload), len(expected))
	}
}

func TestUploadIsStoredOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, lab.Options{CheapCounts: map[string]int{"ssh": 4, "smtp": 1}})
	path, _ := writeRandomFile(t, 9_000_000)
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for name, options := range map[string][]string{
		"sftp":                      nil,
		"sftp with rekeying":        {"-oRekeyLimit=300K", "-caes128-ctr", "-oMACs=hmac-sha2-256"},
		"compression with rekeying": {"-oRekeyLimit=300K", "-C"},
	} {
		t.Run(name, func(t *testing.T) {
			g := c.takeTarget(t, "ssh")
			g.run(g.newSSHCommand("sftp", append(options, "-oKexAlgorithms=curve25519-sha256", "-oBatchMode=no", "-b", "-", "target")...), strings.NewReader("put "+path+" /tmp/payload\n"))
			g.expectUploadStoredOnce(content)
		})
	}
	t.Run("smtp", func(t *testing.T) {
		testenv.RequireRoot(t)
		g := c.takeTarget(t, "smtp")
		body := strings.ReplaceAll(base64.StdEncoding.EncodeToString(content[:3_000_000]), "/", "\r\n") + "\r\n"
		g.sendMailBody(body)
		g.expectUploadStoredOnce([]byte(body + ".\r\n"))
	})
	t.Run("stdin of a killed proxy", func(t *testing.T) {
		g := c.takeTarget(t, "ssh")
		g.run(g.newSSHCommand("ssh", g.openMaster(), "target", "cat > /tmp/payload"), bytes.NewReader(content))
		deployment, err := g.LoadDeployment()
		testenv.RequireNoError(g.t, err)
		for _, proxy := range deployment.Proxies {
			testenv.RequireNoError(g.t, g.Kill(proxy.Name))
		}
		g.expectUploadStoredOnce(content)
	})
}

func (g *target) sendMailBody(body string) {
	socket, err := g.Dial(netip.AddrPortFrom(g.Address, g.Port))
	testenv.RequireNoError(g.t, err)
	defer socket.Close()
	client, err := smtp.NewClient(socket, "target")
	testenv.RequireNoError(g.t, err)
	testenv.RequireNoError(g.t, client.Mail("sender@example.org"))
	testenv.RequireNoError(g.t, client.Rcpt("root@localhost"))
	data, err := client.Data()
	testenv.RequireNoError(g.t, err)
	_, err = data.Write([]byte(body))
	testenv.RequireNoError(g.t, err)
	testenv.RequireNoError(g.t, data.Close())
}
