// Package geography looks addresses up in the operator's MMDB files. It reads the layouts of
// MaxMind, DB-IP and IPinfo.
package geography

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/oschwald/maxminddb-golang/v2"
)

// maxCacheSize bounds the decoded records of one file.
const maxCacheSize = 1 << 18

// Location has an empty field for each value that no file has.
type Location struct {
	// ASN has the form AS64500.
	ASN, Organization string
	// Country is an ISO 3166 code.
	Country string
}

// Database joins several files, such as one of networks and one of countries. It is safe for concurrent use.
type Database struct {
	files []*file
}

type file struct {
	reader *maxminddb.Reader
	// locations caches a *Location by the offset of its record, since many networks share one.
	locations   sync.Map
	decodeCount atomic.Int64
}

// Open reads the files at paths into memory, so that an updater may rewrite them.
func Open(paths []string) (*Database, error) {
	d := &Database{}
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		reader, err := maxminddb.OpenBytes(content)
		if err := cmp.Or(readErr, err); err != nil {
			return nil, fmt.Errorf("open the MMDB file %s: %w", path, err)
		}
		d.files = append(d.files, &file{reader: reader})
	}
	return d, nil
}

// Locate takes each value from the first file that has it.
func (d *Database) Locate(address netip.Addr) (merged Location) {
	for _, current := range d.files {
		result := current.reader.Lookup(address.Unmap())
		if !result.Found() { // That includes an IPv6 address in a file of IPv4.
			continue
		}
		found := current.loadLocation(result)
		merged = Location{ASN: cmp.Or(merged.ASN, found.ASN), Organization: cmp.Or(merged.Organization, found.Organization), Country: cmp.Or(merged.Country, found.Country)}
	}
	return merged
}

func (f *file) loadLocation(result maxminddb.Result) *Location {
	if cached, isCached := f.locations.Load(result.Offset()); isCached {
		return cached.(*Location)
	}
	if f.decodeCount.Add(1)%maxCacheSize == 0 {
		f.locations.Clear()
	}
	location := new(decodeLocation(result))
	f.locations.Store(result.Offset(), location)
	return location
}

func decodeLocation(result maxminddb.Result) Location {
	decodeText := func(path ...any) (text string) {
		_ = result.DecodePath(&text, path...) // Another layout has another type there.
		return text
	}
	decodeNumber := func(path ...any) (number uint32) {
		_ = result.DecodePath(&number, path...) // Another layout has another type there.
		return number
	}
	location := Location{
		ASN:          decodeText("asn"),
		Organization: cmp.Or(decodeText("autonomous_system_organization"), decodeText("traits", "autonomous_system_organization"), decodeText("as_name")),
		Country:      cmp.Or(decodeText("country", "iso_code"), decodeText("country_code"), decodeText("country"), decodeText("registered_country", "iso_code")),
	}
	if number := cmp.Or(decodeNumber("autonomous_system_number"), decodeNumber("traits", "autonomous_system_number")); number > 0 {
		location.ASN = fmt.Sprint("AS", number)
	}
	return location
}

// ParseASN returns text, which may lack its prefix, in the form of Location.ASN.
func ParseASN(text string) (string, error) {
	number, err := strconv.ParseUint(strings.TrimPrefix(strings.ToUpper(text), "AS"), 10, 32)
	if err != nil {
		return "", errors.New("expected a number such as 64500 or AS64500")
	}
	return fmt.Sprint("AS", number), nil
}

// ParseCountry returns text in the form of Location.Country.
func ParseCountry(text string) (string, error) {
	if len(text) != 2 {
		return "", errors.New("expected a code of two letters, such as NL")
	}
	return strings.ToUpper(text), nil
}
