package export

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"decoysplice/internal/analysis/upload"
	"decoysplice/internal/analysis/view"
	"decoysplice/internal/base/atomicfile"
	"decoysplice/internal/capture/record"
	"decoysplice/internal/protocol/event"
)

// MethodWritten is the upload.File.Method of a file that a full machine has reported.
const MethodWritten = "written"

// SaveWrittenFiles is SaveFiles for the files that the session wrote on a full machine,
// other than its uploads. It names each by the hash that it computes itself.
func SaveWrittenFiles(ctx context.Context, outputDirectory string, session view.Session, onlyHash string, uploads []upload.File) (saved []upload.File, _ error) {
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return nil, err
	}
	// A slot sends one file at a time.
	contentByDecoy, isSaved := map[string][]byte{}, map[[2]string]bool{}
	err := session.ReadAgentEvents(ctx, func(entry record.Record, details event.Event) error {
		switch details := details.(type) {
		case event.FileData:
			contentByDecoy[details.Decoy] = appendChunk(contentByDecoy[details.Decoy], details)
		case event.FileChange:
			content, key := contentByDecoy[details.Decoy], [2]string{details.Path, details.SHA256}
			delete(contentByDecoy, details.Decoy)
			isUpload := slices.ContainsFunc(uploads, func(file upload.File) bool { return file.SHA256 == details.SHA256 })
			if isUpload || details.SHA256 == "" || details.Size == 0 || isSaved[key] || onlyHash != "" && onlyHash != details.SHA256 {
				return nil
			}
			hash := fmt.Sprintf("%x", sha256.Sum256(content))
			if err := atomicfile.Write(filepath.Join(outputDirectory, hash), content, sampleMode); err != nil {
				return err
			}
			isSaved[key] = hash == details.SHA256
			saved = append(saved, upload.File{
				Session: session.ID, Number: len(uploads) + len(saved), Time: entry.Time.UTC(), Method: MethodWritten,
				Name: details.Path, Size: int64(len(content)), SHA256: hash, Type: upload.DetectType(content), Partial: hash != details.SHA256,
			})
		}
		return nil
	})
	return saved, err
}

// appendChunk ignores a chunk that follows a gap or exceeds the size limit.
func appendChunk(content []byte, chunk event.FileData) []byte {
	switch {
	case chunk.Offset == 0:
		return chunk.Data
	case chunk.Offset == len(content) && len(content)+len(chunk.Data) <= event.MaxFileSize:
		return append(content, chunk.Data...)
	default:
		return content
	}
}
