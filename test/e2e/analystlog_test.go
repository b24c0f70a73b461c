package e2e

import (
	"context"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/capture/writer"
	"decoysplice/internal/cluster/config"
	"decoysplice/internal/cluster/pki"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/shell"
)

var generatedCommands = []string{
	"uname -s -v -n -r -m", "whoami", "w", "free -m | grep Mem | awk '{print $2, $3}'", "cat /proc/mounts | head -n 3", "ls -lh $(which ls)", "crontab -l",
	"cat /proc/cpuinfo | grep name | wc -l", "nproc", "df -h", "uptime", "echo UNIQUE-$((6*7))", "chmod +x /tmp/.uUNIQUE; stat -c %F /tmp/.uUNIQUE",
	"wget -q -O /tmp/.aUNIQUE http://files.example.test/UNIQUE", "cd ~; mkdir -p .ssh; echo 'ssh-rsa AAAAUNIQUE' >> .ssh/authorized_keys",
}

// sessionGenerator logs sessions with skewed sources, credentials and scripts. A third have commands.
type sessionGenerator struct {
	writer             *writer.Writer
	random             *rand.Rand
	ranks, sourceRanks *rand.Zipf
}

// generateSessions writes at least sessionCount sessions to the capture nodes of the lab in directory, as its first proxy.
func generateSessions(b *testing.B, directory string, sessionCount int) {
	const concurrentCount, sourceCount = 1000, 1 << 17
	deployment, err := config.Load(filepath.Join(directory, config.FileName))
	testenv.RequireNoError(b, err)
	credentials, err := pki.Load(deployment.PKIDirectory, deployment.Proxies[0].Name)
	testenv.RequireNoError(b, err)
	log := writer.New(writer.Options{TLS: credentials.ClientConfig(pki.RoleCapture), Nodes: deployment.Captures})
	defer log.Close()
	testenv.WaitUntil(b, "the writer is available", log.Available)
	group, ctx := errgroup.WithContext(b.Context())
	for range concurrentCount {
		random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
		g := sessionGenerator{writer: log, random: random, ranks: rand.NewZipf(random, 1.01, 1, 19_999), sourceRanks: rand.NewZipf(random, 1.01, 1, sourceCount-1)}
		group.Go(func() (err error) {
			for count := 0; count < sessionCount && err == nil; count += concurrentCount {
				err = g.writeSession(ctx)
			}
			return err
		})
	}
	testenv.RequireNoError(b, group.Wait())
}

func (g sessionGenerator) writeSession(ctx context.Context) error {
	id, rank, protocolName, port := record.NewSessionID(), g.sourceRanks.Uint64(), "ssh", uint16(22)
	stream := g.writer.OpenStream(id)
	defer stream.Close()
	if g.random.IntN(5) == 0 {
		protocolName, port = "mysql", 3306
	}
	stream.AppendEvent(event.Connect{
		Protocol: protocolName, Persona: "lab", Proxy: "generator",
		Source: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18 + byte(rank>>16), byte(rank >> 8), byte(rank)}), 40000),
		Target: netip.AddrPortFrom(netip.AddrFrom4([4]byte{203, 0, 113, byte(g.ranks.Uint64())}), port),
	})
	stream.AppendEvent(event.Client{Properties: map[string]string{map[string]string{"ssh": "hassh", "mysql": "ja4"}[protocolName]: fmt.Sprintf("%032x", rank%500)}})
	stream.AppendEvent(event.Login{Method: "password", User: fmt.Sprint("user", g.ranks.Uint64()%2000), Credential: fmt.Sprint("guess", g.ranks.Uint64())})
	if protocolName == "ssh" && g.random.IntN(12) < 5 {
		stream.AppendEvent(event.Login{Method: "password", User: "root", Credential: "secret", Success: true})
		stream.AppendEvent(event.Attach{Decoy: "ssh-1", Tier: "cheap"})
		if err := g.writeScript(ctx, stream, id); err != nil {
			return err
		}
	}
	return stream.WaitDurable(ctx, stream.AppendEvent(event.Close{}))
}

// writeScript awaits each command, so that concurrent sessions are interleaved in the log.
func (g sessionGenerator) writeScript(ctx context.Context, stream *writer.Stream, id record.SessionID) error {
	script := rand.New(rand.NewPCG(g.ranks.Uint64(), 1))
	for range 1 + script.IntN(20) {
		command := strings.ReplaceAll(generatedCommands[script.IntN(len(generatedCommands))], "UNIQUE", id.String()[24:])
		appendExchange(stream, command, strings.Repeat(id.String(), 6))
		if err := stream.WaitDurable(ctx, stream.AppendMessage(protocol.Output, protocol.Message{Kind: shell.KindEOF})); err != nil {
			return err
		}
	}
	if g.random.IntN(300) == 0 {
		for range 5 {
			stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindData, Flags: protocol.Interactive, Data: []byte("a")})
		}
	}
	content := fmt.Appendf(nil, "#!/bin/sh\necho %d\n", g.ranks.Uint64())
	switch g.random.IntN(60) {
	case 0:
		stream.AppendEvent(event.HandoffBegin{Rule: "download"})
		stream.AppendEvent(event.HandoffAbort{Cause: "divergence", Command: "df -h", Diff: "-1\n+2\n"})
	case 1, 2:
		stream.AppendEvent(event.HandoffBegin{Rule: "executable"})
		stream.AppendEvent(event.Commit{Decoy: "full-1", Tier: "full", Cause: event.CauseHandoff})
		reports, origin, digest := g.writer.OpenStream(record.NewSessionID()), event.Origin{SessionID: id.String(), Decoy: "full-1"}, fmt.Sprintf("%x", sha256.Sum256(content))
		defer reports.Close()
		reports.AppendEvent(event.FileData{Origin: origin, SHA256: digest, Data: content})
		reports.AppendEvent(event.FileChange{Origin: origin, Path: "/tmp/written", Size: int64(len(content)), Mode: "0755", SHA256: digest})
		return reports.WaitDurable(ctx, reports.AppendEvent(event.Program{Origin: origin, Path: "/tmp/written", Arguments: []string{"written"}}))
	case 3, 4, 5, 6, 7, 8:
		stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindExec, Flags: protocol.Submit, Command: "cat > /tmp/uploaded"})
		stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindData, Flags: protocol.Opaque, Data: content})
		stream.AppendMessage(protocol.Input, protocol.Message{Kind: shell.KindEOF})
	}
	return nil
}
