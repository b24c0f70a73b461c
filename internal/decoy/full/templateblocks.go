package full

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"strings"
	"syscall"

	"decoysplice/internal/decoy/sandbox/control"
)

// Each host makes its own templates, which differ in keys, identifiers and times. Most of their blocks are equal
// on all hosts with the same image, so a record refers to those. A snapshot does not. See journal/slot-scan.md.

// sharedBlocks has the distinct blocks of the files that match daemon.sharedFiles.
type sharedBlocks struct {
	data    string
	indexes map[string]int
	digest  []byte
}

// templateRecord is what a record needs of a database's template.
type templateRecord struct {
	blocks *sharedBlocks
	// changes is the result of writeTemplateChanges, with references to blocks.
	changes []byte
}

func readTemplateRecord(files fs.FS, d *daemon) (templateRecord, error) {
	blocks, err := readSharedBlocks(files, d.templateDirectory, d.sharedFiles)
	if err != nil {
		return templateRecord{}, err
	}
	encoder := changeEncoder{tables: []*sharedBlocks{blocks}}
	err = writeTemplateChanges(files, d.templateDirectory, encoder.addChange)
	return templateRecord{blocks, encoder.finishChanges()}, err
}

func readSharedBlocks(files fs.FS, directory string, sharedFiles *regexp.Regexp) (*sharedBlocks, error) {
	var data strings.Builder
	isAdded := map[string]bool{}
	err := fs.WalkDir(files, directory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || !sharedFiles.MatchString(name) {
			return err
		}
		content, err := fs.ReadFile(files, name)
		for ; len(content) >= control.BlockSize; content = content[control.BlockSize:] {
			if block := content[:control.BlockSize]; !isAdded[string(block)] {
				isAdded[string(block)] = true
				data.Write(block)
			}
		}
		return err
	})
	digest := sha256.Sum256([]byte(data.String()))
	blocks := &sharedBlocks{data: data.String(), indexes: map[string]int{}, digest: digest[:8]}
	for index := range data.Len() / control.BlockSize {
		blocks.indexes[blocks.getBlock(index)] = index
	}
	return blocks, err
}

func (b *sharedBlocks) getBlock(index int) string {
	return b.data[index*control.BlockSize:][:control.BlockSize]
}

// writeTemplateChanges describes the tree of control.TemplateNode. A template has only directories and regular files.
func writeTemplateChanges(files fs.FS, directory string, write func(control.FileChange) error) error {
	nodes := map[string]uint64{}
	return errors.Join(write(control.FileChange{Kind: control.SetTemplate, Name: directory}), fs.WalkDir(files, directory, func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		status, node := info.Sys().(*syscall.Stat_t), control.TemplateNode+uint64(len(nodes))
		if nodes[name] = node; !info.IsDir() && !info.Mode().IsRegular() {
			return fmt.Errorf("the template's %s has the mode %s, expected a directory or a regular file", name, info.Mode())
		}
		err = write(control.FileChange{Kind: control.SetNode, Node: node, Entry: control.ArchiveEntry{
			Mode: int(status.Mode), UID: int(status.Uid), GID: int(status.Gid), Size: int(status.Size), IsAllocated: true,
			Times: [4]int{int(status.Mtim.Sec), 0, int(status.Mtim.Sec), 0},
		}})
		if err == nil && name != directory {
			err = write(control.FileChange{Kind: control.SetChild, Node: nodes[path.Dir(name)], Name: path.Base(name), Child: node})
		}
		if err != nil || info.IsDir() {
			return err
		}
		content, err := fs.ReadFile(files, name)
		for offset := 0; offset < len(content) && err == nil; offset += control.BlockSize {
			if block := content[offset:min(offset+control.BlockSize, len(content))]; !control.IsZeroBlock(block) {
				err = write(control.FileChange{Kind: control.WriteData, Node: node, Offset: offset, Data: block})
			}
		}
		return err
	}))
}

// changeEncoder replaces each run of blocks that one of tables has with a control.CopySharedBlocks.
type changeEncoder struct {
	tables []*sharedBlocks
	output []byte
	// run has not been appended to output. Its Size is 0 if there is none.
	run control.FileChange
}

// addChange never fails.
func (e *changeEncoder) addChange(change control.FileChange) error {
	for _, table := range e.tables {
		index, isShared := table.indexes[string(change.Data)]
		if !isShared || change.Kind != control.WriteData {
			continue
		}
		run := &e.run
		if run.Node != change.Node || run.Offset+run.Size*control.BlockSize != change.Offset || int(run.Child)+run.Size != index || !bytes.Equal(run.Data, table.digest) {
			e.finishChanges()
			*run = control.FileChange{Kind: control.CopySharedBlocks, Node: change.Node, Offset: change.Offset, Child: uint64(index), Data: table.digest}
		}
		run.Size++
		return nil
	}
	e.output = control.AppendFileChange(e.finishChanges(), change)
	return nil
}

func (e *changeEncoder) finishChanges() []byte {
	if e.run.Size > 0 {
		e.output = control.AppendFileChange(e.output, e.run)
	}
	e.run = control.FileChange{}
	return e.output
}

// replaceSharedBlocks overwrites changes, those of a guest, since the result is never longer than the part that has been read.
func replaceSharedBlocks(changes []byte, tables []*sharedBlocks) ([]byte, error) {
	if len(tables) == 0 {
		return changes, nil
	}
	encoder := changeEncoder{tables: tables, output: changes[:0]}
	for reader := (control.FileChangeReader{Input: bytes.NewReader(changes)}); ; {
		change, err := reader.ReadChange()
		if errors.Is(err, io.EOF) {
			return encoder.finishChanges(), nil
		} else if err != nil {
			return nil, err
		}
		_ = encoder.addChange(change)
	}
}

// expandSharedBlocks calls write for each block of an untrusted control.CopySharedBlocks.
func (m *Machine) expandSharedBlocks(run control.FileChange, write func(control.FileChange) error) error {
	for name := range databaseDaemons {
		source, err := m.findSandboxService(name)
		if err != nil || !bytes.Equal(source.template.blocks.digest, run.Data) {
			continue
		}
		blocks := source.template.blocks
		if count := uint64(len(blocks.indexes)); run.Child > count || uint64(run.Size) > count-run.Child {
			return fmt.Errorf("a record refers to %d blocks from %d, and the template has %d", run.Size, run.Child, count)
		}
		for index := 0; index < run.Size && err == nil; index++ {
			data := []byte(blocks.getBlock(int(run.Child) + index))
			err = write(control.FileChange{Kind: control.WriteData, Node: run.Node, Offset: run.Offset + index*control.BlockSize, Data: data})
		}
		return err
	}
	return fmt.Errorf("a record needs the database template %.8x, which this host lacks", run.Data)
}
