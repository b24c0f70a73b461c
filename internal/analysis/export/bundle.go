package export

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/capture/reader"
	"decoysplice/internal/capture/record"
)

// ManifestName is that of the member which `sha256sum --check` takes.
const ManifestName = "SHA256SUMS"

// visitArchive writes a ZIP file and its manifest. No member's name holds attackers' text.
type visitArchive struct {
	writer   *zip.Writer
	manifest bytes.Buffer
	// sampleDirectory holds the files of all sessions, named by their SHA-256.
	sampleDirectory string
	page            visitPage
	// incomplete is the first error after which the rest is still written.
	incomplete error
}

// WriteVisitBundle writes the visit of the session id as a ZIP file that needs no other data. If
// records are missing, the file says so, and the error wraps reader.ErrIncomplete.
func WriteVisitBundle(ctx context.Context, output io.Writer, x *index.Catalog, id record.SessionID, openSession func(index.Summary) view.Session) error {
	filter, err := index.ParseFilter(url.Values{"visit": {id.String()}})
	if err != nil {
		return err
	}
	a := &visitArchive{writer: zip.NewWriter(output)}
	if a.sampleDirectory, err = os.MkdirTemp("", "decoysplice-bundle-"); err != nil {
		return err
	}
	defer os.RemoveAll(a.sampleDirectory)
	if err := a.noteIncomplete("visit.json", x.Update(ctx)); err != nil {
		return err
	}
	batch := view.Batch{ReadsReports: true, Visit: func(session view.Session) error { return a.addSession(ctx, session) }}
	err = x.ListSessions(ctx, filter, func(summary index.Summary) error {
		a.page.Sessions = append(a.page.Sessions, summary)
		return batch.AddSession(ctx, openSession(summary))
	})
	if err = a.noteIncomplete("visit.json", err); err == nil {
		err = batch.Flush(ctx)
	}
	if err == nil {
		a.noteLosses(x, openSession)
		err = a.addSamples()
	}
	if err == nil {
		err = cmp.Or(
			a.addMember("visit.json", func(member io.Writer) error { return sanitize.WriteJSON(member, a.page) }),
			a.addMember("index.html", func(member io.Writer) error { return visitTemplate.Execute(member, a.page) }),
			a.addMember(ManifestName, func(member io.Writer) error { _, err := member.Write(a.manifest.Bytes()); return err }),
			a.writer.Close())
	}
	return cmp.Or(err, a.incomplete)
}

func (a *visitArchive) addMember(name string, write func(io.Writer) error) error {
	header := &zip.FileHeader{Name: name, Method: zip.Deflate, Modified: time.Now().UTC()}
	header.SetMode(sampleMode)
	member, err := a.writer.CreateHeader(header)
	if err != nil {
		return err
	}
	digest := sha256.New()
	err = write(io.MultiWriter(member, digest))
	fmt.Fprintf(&a.manifest, "%x  %s\n", digest.Sum(nil), name)
	return a.noteIncomplete(name, err)
}

func (a *visitArchive) noteIncomplete(name string, err error) error {
	if !errors.Is(err, reader.ErrIncomplete) && !errors.Is(err, view.ErrNoRecord) {
		return err
	}
	if warning := name + ": " + err.Error(); !slices.Contains(a.page.Warnings, warning) {
		a.page.Warnings = append(a.page.Warnings, warning)
	}
	a.incomplete = cmp.Or(a.incomplete, fmt.Errorf("%w: the bundle's visit.json lists what is missing from %s", reader.ErrIncomplete, name))
	return nil
}

// noteLosses follows the reads. A loss can take whole connections and reports, which leaves no gap in the others.
func (a *visitArchive) noteLosses(x *index.Catalog, openSession func(index.Summary) view.Session) {
	const consequence = "connections, files or programs of the visit may be missing"
	if len(a.page.Sessions) == 0 {
		return
	}
	first := a.page.Sessions[0]
	log := openSession(first).Log
	if err := cmp.Or(log.CheckLoss(), x.CheckLoss()); err != nil {
		a.page.Warnings = append(a.page.Warnings, consequence+": "+err.Error())
	}
	if log.HasAcceptedLossAfter(first.StartTime) {
		a.page.Warnings = append(a.page.Warnings, consequence+": an operator has accepted a loss of records since its start")
	}
}

func (a *visitArchive) addSession(ctx context.Context, session view.Session) error {
	for _, member := range []struct {
		name  string
		write func(io.Writer) error
	}{
		{"transcript.txt", func(output io.Writer) error { return session.WriteTranscript(ctx, output) }},
		{"timeline.jsonl", func(output io.Writer) error {
			return session.ReadTimeline(ctx, func(item view.Item) error { return sanitize.WriteJSON(output, item) })
		}},
		{"session.cast", func(output io.Writer) error { return WriteAsciicast(ctx, output, session) }},
		{"session.pcapng", func(output io.Writer) error { return WritePcapng(ctx, output, session) }},
		{"wire.bin", func(output io.Writer) error { return WriteWire(ctx, output, session) }},
	} {
		if err := a.addMember("sessions/"+session.ID.String()+"/"+member.name, member.write); err != nil {
			return err
		}
	}
	files, err := SaveAllFiles(ctx, a.sampleDirectory, session, "")
	a.page.Files = append(a.page.Files, files...)
	return a.noteIncomplete("files", err)
}

func (a *visitArchive) addSamples() error {
	samples, err := os.ReadDir(a.sampleDirectory)
	for _, sample := range samples {
		err = cmp.Or(err, a.addMember("files/"+sample.Name(), func(member io.Writer) error { return copyFile(member, filepath.Join(a.sampleDirectory, sample.Name())) }))
	}
	return err
}

func copyFile(output io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(output, file)
	return err
}

// SaveAllFiles is SaveFiles followed by SaveWrittenFiles.
func SaveAllFiles(ctx context.Context, outputDirectory string, session view.Session, onlyHash string) ([]upload.File, error) {
	files, err := SaveFiles(ctx, outputDirectory, session, onlyHash)
	written, writtenErr := SaveWrittenFiles(ctx, outputDirectory, session, onlyHash, files)
	return append(files, written...), cmp.Or(err, writtenErr)
}

// WritePayload writes the content with the SHA-256 hash, which the session has uploaded or written.
func WritePayload(ctx context.Context, output io.Writer, session view.Session, hash string) error {
	directory, err := os.MkdirTemp("", "decoysplice-payload-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	files, err := SaveAllFiles(ctx, directory, session, hash)
	for _, file := range files {
		if file.SHA256 == hash {
			return copyFile(output, filepath.Join(directory, hash))
		}
	}
	return cmp.Or(err, fmt.Errorf("the log of session %s does not have the whole content of %.64q: %w", session.ID, hash, os.ErrNotExist))
}

// WritePcapng writes a file with the packets of one session.
func WritePcapng(ctx context.Context, output io.Writer, session view.Session) error {
	packets, err := NewPacketWriter(output)
	if err != nil {
		return err
	}
	return cmp.Or(packets.WriteSession(ctx, session), packets.Flush())
}
