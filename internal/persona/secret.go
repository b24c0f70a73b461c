package persona

import (
	"crypto/rand"
	"crypto/sha3"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"decoysplice/internal/base/atomicfile"
)

// SecretFileName names the file in an identity directory that must be equal on
// all proxies. Everything else in the directory is a cache.
const SecretFileName = "secret.json"

const (
	// secretVersion also versions the derivation: any change to a derived value
	// changes the host keys that attackers have stored.
	secretVersion = 1
	secretSize    = 32
)

// secret is the root of all identities.
type secret struct {
	Version int    `json:"version"`
	Key     []byte `json:"key"`
	// CreationTime is the upper bound of the derived boot times.
	CreationTime time.Time `json:"creation_time"`
}

// loadSecret reads the secret in directory, after creating it if it is missing.
func loadSecret(directory string) (secret, error) {
	path := filepath.Join(directory, SecretFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		// Among concurrent creators the first one wins.
		if err := createSecret(path); err != nil && !errors.Is(err, fs.ErrExist) {
			return secret{}, fmt.Errorf("create identity secret: %w", err)
		}
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return secret{}, fmt.Errorf("read identity secret: %w", err)
	}
	var loaded secret
	if err := json.Unmarshal(data, &loaded); err != nil {
		return secret{}, fmt.Errorf("%s: %w", path, err)
	}
	if loaded.Version != secretVersion || len(loaded.Key) != secretSize {
		return secret{}, fmt.Errorf("%s: version %d with a key of %d bytes, expected version %d with %d bytes",
			path, loaded.Version, len(loaded.Key), secretVersion, secretSize)
	}
	return loaded, nil
}

func createSecret(path string) error {
	created := secret{Version: secretVersion, Key: make([]byte, secretSize), CreationTime: time.Now().UTC().Truncate(time.Second)}
	rand.Read(created.Key)
	data, err := json.Marshal(created)
	if err != nil {
		return err
	}
	if err := atomicfile.CreateDirectories(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := atomicfile.Create(path, data, 0o600); err != nil {
		return err
	}
	slog.Info("created an identity secret; every proxy needs the same file", "path", path)
	return nil
}

// deriveBytes fills output with SHAKE256 of the key and label.
func (s secret) deriveBytes(output []byte, label string) {
	copy(output, sha3.SumSHAKE256([]byte(string(s.Key)+label), len(output)))
}
