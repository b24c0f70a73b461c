package generic

import (
	"net"
	"net/netip"
	"regexp"
	"strings"
	"time"

	"decoysplice/internal/protocol"
)

// numberList matches an IPv4 address, and the address and port of FTP's PASV (RFC 959, 4.1.2).
var numberList = regexp.MustCompile(`\d+(\.\d+)+|\d+(,\d+)+`)

// lastNumbers matches what a further read may extend to a numberList.
var lastNumbers = regexp.MustCompile(`\d[\d.,]*$`)

// addressTimeout is how long a reply waits for the rest of what may be an address.
const addressTimeout = 250 * time.Millisecond

// linkAddresses maps the two addresses of a decoy's link to those of the attacker's
// connection, with dots and with commas.
type linkAddresses map[string]string

func newLinkAddresses(socket net.Conn, binding protocol.Binding) linkAddresses {
	addresses := linkAddresses{}
	for end, public := range map[net.Addr]netip.AddrPort{socket.RemoteAddr(): binding.Target, socket.LocalAddr(): binding.Source} {
		internal, isTCP := end.(*net.TCPAddr)
		if !isTCP || !public.IsValid() || internal.IP.IsLoopback() {
			continue
		}
		replacement := public.Addr().Unmap().String()
		addresses[internal.IP.String()] = replacement
		if !public.Addr().Unmap().Is4() {
			replacement = "0.0.0.0" // as vsftpd answers PASV over IPv6
		}
		addresses[strings.ReplaceAll(internal.IP.String(), ".", ",")] = strings.ReplaceAll(replacement, ".", ",")
	}
	return addresses
}

// mayEndInAddress reports whether replaceAddresses could change the end of data once more has arrived.
// With needsSeparator, the digits of an address's first part do not count.
func (a linkAddresses) mayEndInAddress(data []byte, needsSeparator bool) bool {
	const maxSize = len("255,255,255,255,255,255")
	numbers := string(lastNumbers.Find(data[max(len(data)-maxSize-1, 0):]))
	if needsSeparator && !strings.ContainsAny(numbers, ".,") {
		return false
	}
	for address := range a {
		if numbers != "" && len(numbers) <= maxSize && (strings.HasPrefix(address, numbers) || strings.HasPrefix(numbers, address)) {
			return true
		}
	}
	return false
}

// replaceAddresses is a function for Rewrite.
func (a linkAddresses) replaceAddresses(value protocol.Value) []byte {
	const partCount = 4
	return numberList.ReplaceAllFunc(value.Data, func(numbers []byte) []byte {
		address, port := string(numbers), ""
		if parts := strings.Split(address, ","); len(parts) == partCount+2 {
			address, port = strings.Join(parts[:partCount], ","), ","+strings.Join(parts[partCount:], ",")
		}
		if replacement, isInternal := a[address]; isInternal {
			return []byte(replacement + port)
		}
		return numbers
	})
}
