package cli

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"decoysplice/internal/base/testenv"
	"decoysplice/internal/capture/capturetest"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/event"
	"decoysplice/internal/protocol/smtp"
)

func runExport(ctx context.Context, configPath string, arguments ...string) (string, error) {
	var output strings.Builder
	command := newExportCommand()
	command.SetOut(&output)
	command.SetErr(io.Discard)
	command.SetArgs(append(arguments, "--offline", "--index", filepath.Dir(configPath), "--config", configPath))
	err := command.ExecuteContext(ctx)
	return output.String(), err
}

// logMail logs a session with a mail that its machine also reports as a written file.
func logMail(t *testing.T, cluster *capturetest.Cluster) string {
	w, id := cluster.NewWriter("proxy-1"), record.NewSessionID()
	defer w.Close()
	stream := w.OpenStream(id)
	stream.AppendEvent(event.Connect{Protocol: smtp.Name})
	stream.AppendMessage(protocol.Input, protocol.Message{Kind: smtp.KindBody, Flags: protocol.Submit | protocol.Opaque, Data: []byte("a\r\n.\r\n")})
	w.OpenStream(record.NewSessionID()).AppendEvent(event.FileChange{Origin: event.Origin{SessionID: id.String()}, Size: 3, SHA256: fmt.Sprintf("%x", sha256.Sum256([]byte("a\r\n")))})
	testenv.RequireNoError(t, w.Flush(t.Context()))
	return id.String()
}

func TestFilesAreExportedOnceAndPastExpiredSessions(t *testing.T) {
	cluster, configPath := startLog(t)
	requireOneFile := func(id string, arguments ...string) {
		output, err := runExport(t.Context(), configPath, append([]string{"files", "--output", t.TempDir()}, arguments...)...)
		if err != nil || strings.Count(output, "\n") != 1 || !strings.Contains(output, id) {
			t.Errorf("the output is %q with error %v, expected one file of %s", output, err, id)
		}
	}
	first := logMail(t, cluster)
	requireOneFile(first, first)
	requireOneFile(first)
	capturetest.StopNodes(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		testenv.RequireNoError(t, os.RemoveAll(node.Directory))
		testenv.RequireNoError(t, os.Mkdir(node.Directory, 0o700))
		node.Start()
	}
	requireOneFile(logMail(t, cluster))
}

func TestNewWebhookWaitsForTheEndOfTheLog(t *testing.T) {
	cluster, configPath := startLog(t)
	capturetest.StopNodes(cluster.Nodes...)
	for _, node := range cluster.Nodes {
		testenv.RequireNoError(t, os.RemoveAll(node.Directory))
	}
	urlPath, checkpointPath := filepath.Join(t.TempDir(), "url"), filepath.Join(t.TempDir(), "checkpoint")
	testenv.RequireNoError(t, os.WriteFile(urlPath, []byte("http://127.0.0.1:1/"), 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := runExport(ctx, configPath, "webhook", "--url-file", urlPath, "--checkpoint", checkpointPath)
	if _, statErr := os.Stat(checkpointPath); statErr == nil || ctx.Err() == nil {
		t.Errorf("the command did not wait for the capture nodes; error %v", err)
	}
}
