package persona

import (
	"crypto/sha1"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"fmt"
	"math/big"
	"time"

	"golang.org/x/crypto/cryptobyte"
	asn1tag "golang.org/x/crypto/cryptobyte/asn1"
)

// createCertificate returns a certificate of the form that Debian's ssl-cert
// package creates. Its bytes depend only on the arguments: PKCS #1 v1.5
// signatures use no randomness, and no extension is left to crypto/x509.
func createCertificate(hostname string, serialNumber [20]byte, notBefore time.Time, key lazyRSAKey) (*tls.Certificate, error) {
	const validity = 3650 * 24 * time.Hour
	const dnsNameTag = 2
	privateKey := key.get()
	keyID := sha1.Sum(x509.MarshalPKCS1PublicKey(&privateKey.PublicKey))
	var names cryptobyte.Builder
	names.AddASN1(asn1tag.SEQUENCE, func(list *cryptobyte.Builder) {
		list.AddASN1(asn1tag.Tag(dnsNameTag).ContextSpecific(), func(name *cryptobyte.Builder) { name.AddBytes([]byte(hostname)) })
	})
	basicConstraints := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 19}, Value: []byte{byte(asn1tag.SEQUENCE), 0}}
	alternativeName := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 17}, Value: names.BytesOrPanic()}
	keyIdentifier := pkix.Extension{Id: asn1.ObjectIdentifier{2, 5, 29, 14}, Value: append([]byte{asn1.TagOctetString, sha1.Size}, keyID[:]...)}

	serialNumber[0] &= 0x7f // a positive DER integer of at most 20 bytes
	template := &x509.Certificate{
		SerialNumber:       new(big.Int).SetBytes(serialNumber[:]),
		Subject:            pkix.Name{ExtraNames: []pkix.AttributeTypeAndValue{encodeCommonName(hostname)}},
		NotBefore:          notBefore,
		NotAfter:           notBefore.Add(validity),
		SignatureAlgorithm: x509.SHA256WithRSA,
		ExtraExtensions:    []pkix.Extension{basicConstraints, alternativeName, keyIdentifier},
	}
	encoded, err := x509.CreateCertificate(nil, template, template, privateKey.Public(), privateKey)
	if err != nil {
		return nil, fmt.Errorf("create the certificate of %q: %w", hostname, err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey}, nil
}

// encodeCommonName uses UTF8String, as OpenSSL does; Go's PrintableString would
// identify the library.
func encodeCommonName(name string) pkix.AttributeTypeAndValue {
	return pkix.AttributeTypeAndValue{Type: asn1.ObjectIdentifier{2, 5, 4, 3}, Value: asn1.RawValue{Tag: asn1.TagUTF8String, Bytes: []byte(name)}}
}
