package console

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"time"

	"decoysplice/internal/analysis/export"
)

// serveExport writes an export to an unlinked file first, so that an error is never
// mistaken for the end of the download.
func (s *server) serveExport(response http.ResponseWriter, request *http.Request) {
	file, err := os.CreateTemp("", "decoysplice-export-")
	if err != nil {
		writeError(response, err)
		return
	}
	defer file.Close()
	buffered := bufio.NewWriter(file)
	if err := cmp.Or(os.Remove(file.Name()), s.exportSession(buffered, request), buffered.Flush()); err != nil {
		writeError(response, err)
		return
	}
	response.Header().Set("Content-Type", "application/octet-stream")
	http.ServeContent(response, request, "", time.Time{}, file)
}

func (s *server) exportSession(output io.Writer, request *http.Request) error {
	ctx := request.Context()
	summary, err := s.Index.FindSession(ctx, request.PathValue("id"))
	if err != nil {
		return err
	}
	switch format, session := request.PathValue("format"), s.OpenSession(summary); format {
	case "cast":
		session.IsAbridged = request.URL.Query().Has("abridged")
		return export.WriteAsciicast(ctx, output, session)
	case "pcapng":
		return export.WritePcapng(ctx, output, session)
	case "bundle":
		return export.WriteVisitBundle(ctx, output, s.Index, summary.ID, s.OpenSession)
	case "payload":
		hash := request.URL.Query().Get("sha256")
		if digest, err := hex.DecodeString(hash); err != nil || len(digest) != sha256.Size {
			return requestError{fmt.Errorf("sha256 is %.80q, expected 64 hexadecimal digits", hash)}
		}
		return export.WritePayload(ctx, output, session, hash)
	case "wire":
		return export.WriteWire(ctx, output, session)
	case "file":
		number, err := strconv.Atoi(request.URL.Query().Get("number"))
		if err != nil {
			return requestError{fmt.Errorf("number is %.80q, expected that of an upload", request.URL.Query().Get("number"))}
		}
		return export.WriteFile(ctx, output, session, number)
	default:
		return requestError{fmt.Errorf("format is %.80q, expected cast, pcapng, wire, bundle, file or payload", format)}
	}
}
