package ssh

import (
	"fmt"
	"regexp"
	"strconv"
	"time"

	"decoysplice/internal/persona"
)

const (
	maxVersionSize     = 8192
	invalidVersionText = "Invalid SSH identification string."
)

// versionPattern accepts what sshd's scanf format does.
var versionPattern = regexp.MustCompile(`^SSH-[\s\v]*([+-]?\d+)\.[\s\v]*([+-]?\d+)-(.+)`)

// quirks are the adjustments that sshd makes for known client software.
type quirks uint8

const (
	quirkScanner quirks = 1 << iota
	quirkNoLibsshCurve
	quirkNoGroupExchange
	quirkNoHostKeys
	quirkNoDebug
)

// clientQuirks is searched for the first match with the software version.
var clientQuirks = []struct {
	pattern *regexp.Regexp
	quirks  quirks
}{
	{regexp.MustCompile(`^OpenSSH_6\.6\.1`), 0},
	{regexp.MustCompile(`^OpenSSH_6\.[56]`), quirkNoLibsshCurve},
	{regexp.MustCompile(`^OpenSSH`), 0},
	{regexp.MustCompile(`^(3\.0\.|Twisted([^_]|$))`), quirkNoDebug},
	{regexp.MustCompile(`^Probe-|SSH_Version_Mapper`), quirkScanner},
	{regexp.MustCompile(`^(FuTTY|PuTTY(_Local:|-Release-0\.5|_Release_0\.(5|6[0-4])))`), quirkNoGroupExchange},
	{regexp.MustCompile(`^WinSCP_release_(4|5\.0|5\.[156](\.|$)|5\.7(\.[1-4])?$)`), quirkNoGroupExchange},
	{regexp.MustCompile(`^(Cisco-1\.|TeraTerm SSH|TTSSH/(1\.5\.|2\.([1-6]|7[0-2])))`), quirkNoHostKeys},
}

func findQuirks(software string) quirks {
	for _, entry := range clientQuirks {
		if entry.pattern.MatchString(software) {
			return entry.quirks
		}
	}
	return 0
}

func (t *transport) exchangeVersions(serverVersion string) (err error) {
	t.host.Pace(persona.PhaseBanner, time.Now())
	t.ServerVersion = serverVersion
	t.unwritten = append(t.getWriteBuffer(), serverVersion+"\r\n"...)
	if t.ClientVersion, err = t.readVersionLine(); err != nil {
		return err
	}
	match := versionPattern.FindStringSubmatch(t.ClientVersion)
	if match == nil {
		return t.rejectVersion(t.ClientVersion, invalidVersionText)
	}
	if major, minor := parseCInteger(match[1]), parseCInteger(match[2]); major != 2 && (major != 1 || minor != 99) {
		return t.rejectVersion(t.ClientVersion, "Protocol major versions differ.")
	}
	if t.Quirks = findQuirks(match[3]); t.Quirks&quirkScanner != 0 {
		return t.rejectVersion(t.ClientVersion, "")
	}
	return nil
}

// parseCInteger overflows as scanf's %d does: it saturates at 64 bits and keeps 32.
func parseCInteger(digits string) int32 {
	value, _ := strconv.ParseInt(digits, 10, 64)
	return int32(value)
}

func (t *transport) readVersionLine() (string, error) {
	var line []byte
	for hasCarriageReturn := false; ; {
		if len(t.unread) == 0 {
			if err := t.fillInput(1); err != nil {
				return "", err
			}
		}
		character := t.unread[0]
		t.unread = t.unread[1:]
		switch {
		case character == '\n':
			return string(line), nil
		case character == '\r':
			hasCarriageReturn = true
		case character == 0 || hasCarriageReturn || len(line) == maxVersionSize:
			return "", t.rejectVersion(string(line), invalidVersionText)
		default:
			line = append(line, character)
		}
	}
}

// rejectVersion sends reply, if it is not empty. sshd reads the version line one
// byte at a time, so its kernel resets the connection if more input has arrived,
// and discards the line end, which sshd writes separately.
func (t *transport) rejectVersion(line, reply string) error {
	t.recordRefusal("version", line)
	lingerer, canReset := t.conn.(interface{ SetLinger(seconds int) error })
	isReset := len(t.unread) > 0 && canReset && lingerer.SetLinger(0) == nil
	if reply != "" && !isReset {
		reply += "\r\n"
	}
	t.unwritten = append(t.getWriteBuffer(), reply...)
	return fmt.Errorf("rejected version line %.100q", line)
}
