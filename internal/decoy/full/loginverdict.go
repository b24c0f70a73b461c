package full

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/crypto/ssh"

	"decoysplice/internal/decoy/sandbox"
	"decoysplice/internal/decoy/sandbox/control"
	"decoysplice/internal/protocol"
)

// checkLogin asks the image's sshd, for one connection from the attacker's address. A certificate of
// this call stands in for the credential, so that sshd and PAM apply their rules for the account.
func (s *slotService) checkLogin(ctx context.Context, binding protocol.Binding, query protocol.AccountQuery) (protocol.LoginVerdict, error) {
	certificate, signer, signerErr := newProbeCertificate(query.User)
	output, scriptOutput, pipeErr := os.Pipe()
	if err := errors.Join(signerErr, pipeErr); err != nil {
		return protocol.LoginVerdict{}, err
	}
	defer output.Close()
	command := sandbox.Command{Script: readScript("sshd-settings.sh") + readScript("sshd-verdict.sh"), User: "root", Environment: []string{
		"LOGIN_USER=" + query.User, "SOURCE=" + binding.Source.Addr().Unmap().String(), fmt.Sprint("IS_KEY=", query.Login.Method == protocol.LoginByKey),
		fmt.Sprint("HAS_EXISTED=", query.User == openSSHDaemon.defaultLogin || s.hasLoggedIn(query.User)),
		fmt.Sprint("BOOT_TIME=", binding.BootTime.Unix()), "PROBE_KEY=" + strings.TrimSpace(string(ssh.MarshalAuthorizedKey(signer.PublicKey()))),
	}}
	scriptResult := make(chan error, 1)
	go func() {
		defer scriptOutput.Close()
		scriptResult <- s.sandbox.Run(ctx, command, scriptOutput)
	}()
	defer context.AfterFunc(ctx, func() { output.Close() })()
	const maxOutputSize = 1024
	lines := bufio.NewReader(io.LimitReader(output, maxOutputSize))
	line, _ := lines.ReadString('\n') // Without a line, the script has the error.
	methods, hasMethods := strings.CutPrefix(strings.TrimSpace(line), "methods ")
	if hasMethods {
		line, _ = lines.ReadString('\n')
	}
	port, err := strconv.ParseUint(strings.TrimSpace(line), 10, 16)
	if err != nil {
		return protocol.LoginVerdict{Account: map[string]protocol.AccountState{"refused\n": protocol.AccountRefused}[line]}, <-scriptResult
	}
	conn, err := s.sandbox.Dial(ctx, control.Dial{Source: binding.Source, Target: netip.AddrPortFrom(binding.Target.Addr(), uint16(port))})
	if err != nil {
		return protocol.LoginVerdict{}, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	verdict, err := probeServer(conn, query.User, query.Login.VisitKey, &observedSigner{key: certificate, signer: signer})
	conn.Close()
	// A timeout closes the connection as PAM's denial does.
	if err := errors.Join(err, <-scriptResult, ctx.Err()); err != nil {
		return protocol.LoginVerdict{}, err
	}
	if hasMethods && strings.Contains(methods, ",") {
		verdict.MethodLists = methods
	}
	return verdict, nil
}

// newProbeCertificate returns a certificate whose key is also its authority.
func newProbeCertificate(user string) (*ssh.Certificate, ssh.Signer, error) {
	_, privateKey, _ := ed25519.GenerateKey(nil) // The system's random source never fails.
	signer, err := ssh.NewSignerFromKey(privateKey)
	if err != nil {
		return nil, nil, err
	}
	certificate := &ssh.Certificate{Key: signer.PublicKey(), CertType: ssh.UserCert, ValidPrincipals: []string{user}, ValidBefore: ssh.CertTimeInfinity}
	return certificate, signer, certificate.SignCert(rand.Reader, signer)
}

// probeServer offers visitKey, unless that is empty, and then logs in with probe.
func probeServer(conn net.Conn, user string, visitKey []byte, probe *observedSigner) (verdict protocol.LoginVerdict, err error) {
	const maxBannerSize = 4096
	offered := &observedSigner{}
	signers, hasReachedLogin := []ssh.Signer{probe}, false
	if offered.key, err = ssh.ParsePublicKey(visitKey); err == nil {
		signers = []ssh.Signer{offered, probe}
	}
	_, _, _, err = ssh.NewClientConn(conn, "", &ssh.ClientConfig{
		User:            user,
		HostKeyCallback: ssh.InsecureIgnoreHostKey(), //nolint:gosec // The connection does not leave the sandbox.
		Auth: []ssh.AuthMethod{ssh.PublicKeysCallback(func() ([]ssh.Signer, error) {
			hasReachedLogin = true
			return signers, nil
		})},
		BannerCallback: func(text string) error {
			if probe.isAuthorized {
				verdict.Banner = text[:min(len(text), maxBannerSize)]
			}
			return nil
		},
	})
	verdict.IsKeyRefused = len(visitKey) > 0 && !offered.isAuthorized
	switch isClosed := errors.Is(err, io.EOF) || errors.As(err, new(net.Error)); {
	case err == nil:
	case !hasReachedLogin || isClosed && !probe.isAuthorized:
		return protocol.LoginVerdict{}, fmt.Errorf("ask the image's sshd: %w", err)
	case isClosed:
		verdict.Account = protocol.AccountDenied
	default:
		verdict.Account = protocol.AccountRefused
	}
	return verdict, nil
}

// observedSigner notes that the server has accepted key, since only then is a signature
// needed. Without signer, that signature is invalid.
type observedSigner struct {
	key          ssh.PublicKey
	signer       ssh.Signer
	isAuthorized bool
}

func (s *observedSigner) PublicKey() ssh.PublicKey { return s.key }

func (s *observedSigner) Sign(random io.Reader, data []byte) (*ssh.Signature, error) {
	return s.SignWithAlgorithm(random, data, s.key.Type())
}

func (s *observedSigner) SignWithAlgorithm(random io.Reader, data []byte, algorithm string) (*ssh.Signature, error) {
	if s.isAuthorized = true; s.signer == nil {
		return &ssh.Signature{Format: algorithm, Blob: make([]byte, ed25519.SignatureSize)}, nil
	}
	return s.signer.Sign(random, data)
}
