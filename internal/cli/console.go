package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"decoysplice/internal/analysis/console"
	"decoysplice/internal/cli/emulate"
)

// listenerVariable passes the console's socket to the process that replaces
// this one inside a lab, whose loopback the user's browser cannot reach.
const listenerVariable = "DECOYSPLICE_CONSOLE_FD"

var validToken = regexp.MustCompile(`^[!-~]{16,512}$`)

func newConsoleCommand() *cobra.Command {
	command := &cobra.Command{Use: "console", Short: "Serve the web console", Args: cobra.NoArgs}
	address := command.Flags().String("listen", "127.0.0.1:8470", "`address` to listen on; any but loopback needs --tls-cert")
	tokenPath := command.Flags().String("token-file", "", "`file` with the access token (default: print a random one)")
	certificatePath := command.Flags().String("tls-cert", "", "PEM `file` with the certificate for HTTPS")
	keyPath := command.Flags().String("tls-key", "", "PEM `file` with the key for HTTPS")
	command.MarkFlagsRequiredTogether("tls-cert", "tls-key")

	var listener net.Listener
	flags := setIndexAction(command, func(ctx context.Context, log *indexedLog, _ []string) error {
		token, err := loadToken(*tokenPath)
		if err != nil {
			return err
		}
		scheme, fragment := "http", ""
		if *certificatePath != "" {
			certificate, err := tls.LoadX509KeyPair(*certificatePath, *keyPath)
			if err != nil {
				return fmt.Errorf("--tls-cert and --tls-key: %w", err)
			}
			scheme, listener = "https", tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{certificate}})
		}
		if *tokenPath == "" {
			fragment = "#token=" + token
		}
		fmt.Fprintf(command.OutOrStdout(), "The console is at %s://%s/%s\n", scheme, listener.Addr(), fragment)
		log.setProgressHandler(nil)
		return console.Serve(ctx, listener, console.Options{
			Token: token, Index: log.Catalog, OpenSession: log.openSession, Emulate: emulate.NewEmulator(log.personaPaths),
			CheckNodes: newNodeChecker(log.flags.deploymentFlags), EscalateSession: log.escalateToSlot,
		})
	})
	command.PreRunE = func(*cobra.Command, []string) error {
		resolved, err := net.ResolveTCPAddr("tcp", *address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		if *certificatePath == "" && !resolved.IP.IsLoopback() {
			return fmt.Errorf("--listen %s is not loopback, so the token needs --tls-cert and --tls-key", *address)
		}
		listener, err = listenBeforeEnteringLab(resolved, flags.deploymentFlags)
		return err
	}
	return command
}

func listenBeforeEnteringLab(address *net.TCPAddr, flags *deploymentFlags) (net.Listener, error) {
	if descriptor, err := strconv.Atoi(os.Getenv(listenerVariable)); err == nil {
		inherited := os.NewFile(uintptr(descriptor), listenerVariable)
		defer inherited.Close()
		return net.FileListener(inherited)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	file, err := listener.File()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	descriptor := file.Fd() // This makes the socket blocking.
	_, err = unix.FcntlInt(descriptor, unix.F_SETFD, 0)
	if err = cmp.Or(err, unix.SetNonblock(int(descriptor), true)); err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	if err := os.Setenv(listenerVariable, strconv.Itoa(int(descriptor))); err != nil {
		return nil, err
	}
	return listener, flags.enterLab()
}

func loadToken(path string) (string, error) {
	if path == "" {
		return rand.Text(), nil
	}
	token, err := readSecretFile(path)
	if err == nil && !validToken.MatchString(token) {
		err = fmt.Errorf("the token in %s must be 16 to 512 printable ASCII characters without spaces", path)
	}
	return token, err
}

// readSecretFile returns a file's text without a byte order mark and surrounding white space.
func readSecretFile(path string) (string, error) {
	content, err := os.ReadFile(path)
	return strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff")), err
}
