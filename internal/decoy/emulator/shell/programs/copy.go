package programs

import (
	"errors"
	"os"
	"syscall"

	"decoysplice/internal/decoy/emulator/shell/kernel"
	"decoysplice/internal/decoy/emulator/shell/text"
	"decoysplice/internal/decoy/emulator/shell/vfs"
)

// transfer is one source of cp or mv. target is nil if targetPath is unused.
type transfer struct {
	sourcePath, targetPath text.Text
	source, target         *vfs.Node
}

// visitTransfers interprets the operands of cp and mv.
func (c *invocation) visitTransfers(visit func(sourcePath, targetPath text.Text)) {
	switch len(c.operands) {
	case 0:
		c.failUsage("missing file operand")
		return
	case 1:
		c.failUsage("missing destination file operand after %s", c.quoteName(c.operands[0]))
		return
	}
	destination := c.operands[len(c.operands)-1]
	c.operands = c.operands[:len(c.operands)-1]
	directory, err := c.Stat(destination.Data)
	if err == nil && !directory.IsDirectory() {
		err = syscall.ENOTDIR
	}
	switch {
	case err == nil:
		usedNames := map[string]bool{}
		for path := range c.visitOperands {
			_, name := vfs.SplitPath(path)
			c.RequireSupport(!usedNames[name.Data]) // the real programs refuse or warn
			usedNames[name.Data] = true
			visit(path, vfs.JoinPath(destination, name))
		}
	case len(c.operands) > 1:
		c.failWithError(1, err, "target %s", c.quoteName(destination))
	default:
		visit(c.operands[0], destination)
	}
}

// prepareTransfer makes the checks that cp and mv share.
func (c *invocation) prepareTransfer(sourcePath, targetPath text.Text, isRecursive bool) (t transfer, ok bool) {
	stat := c.FileSystem.Stat
	if isRecursive {
		stat = c.FileSystem.Lstat
	}
	source, sourceErr := stat(c.Directory, sourcePath.Data)
	target, targetErr := c.Stat(targetPath.Data)
	switch {
	case sourceErr != nil:
		c.failWithError(1, sourceErr, "cannot stat %s", c.quoteName(sourcePath))
	case source.IsDirectory() && !isRecursive:
		c.fail(1, "-r not specified; omitting directory %s", c.quoteName(sourcePath))
	case targetErr != nil && !errors.Is(targetErr, syscall.ENOENT):
		c.failWithError(1, targetErr, "cannot stat %s", c.quoteName(targetPath))
	case source == target:
		c.fail(1, "%s and %s are the same file", c.quoteName(sourcePath), c.quoteName(targetPath))
	case target != nil && source.IsDirectory() && !target.IsDirectory():
		c.fail(1, "cannot overwrite non-directory %s with directory %s", c.quoteName(targetPath), c.quoteName(sourcePath))
	case target != nil && !source.IsDirectory() && target.IsDirectory():
		c.fail(1, "cannot overwrite directory %s with non-directory", c.quoteName(targetPath))
	default:
		return transfer{sourcePath, targetPath, source, target}, true
	}
	return t, false
}

func runCp(c *invocation) { c.visitTransfers(c.copyTree) }

func (c *invocation) copyTree(sourcePath, targetPath text.Text) {
	t, ok := c.prepareTransfer(sourcePath, targetPath, c.hasOption("rR"))
	switch {
	case !ok:
	case t.source.IsDirectory():
		c.copyDirectory(t)
	default:
		c.RequireSupport(t.source.HasType(vfs.TypeRegular) || !c.hasOption("rR"))
		c.copyFile(t)
	}
}

func (c *invocation) copyDirectory(t transfer) {
	if t.target == nil {
		var err error
		if t.target, err = c.FileSystem.Create(c.Directory, t.targetPath, t.source.Mode&(directoryMode|vfs.Sticky)); err != nil {
			c.failWithError(1, err, "cannot create directory %s", c.quoteName(t.targetPath))
			return
		}
	}
	c.RequireSupport(c.FileSystem.CheckAccess(t.target, vfs.Write|vfs.Execute) == nil)
	if t.source.Contains(t.target) {
		c.MarkUnsupported() // cp notices this only after a partial copy
		return
	}
	c.visitChildren(t.sourcePath, t.source, func(path text.Text, child *vfs.Node) {
		c.copyTree(path, vfs.JoinPath(t.targetPath, child.Name))
	})
}

func (c *invocation) copyFile(t transfer) {
	source, err := c.Open(t.sourcePath, os.O_RDONLY, 0)
	if err != nil {
		c.failWithError(1, err, "cannot open %s for reading", c.quoteName(t.sourcePath))
		return
	}
	target, err := c.Open(t.targetPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, t.source.Mode&0o777)
	if errors.Is(err, syscall.EISDIR) { // the path ends with a slash
		err = syscall.ENOTDIR
	}
	switch {
	case err != nil:
		c.RequireSupport(!c.hasOption("f") || t.target == nil)
		c.failWithError(1, err, "cannot create regular file %s", c.quoteName(t.targetPath))
	case !target.Node.HasType(vfs.TypeRegular):
	case source.IsLarge():
		if c.SpendBudget(source.EstimateCopyCost()) {
			target.CopyLargeFile(source.File)
		}
	default:
		for chunk := range (&kernel.Reader{Process: c.Process, File: source}).Chunks {
			c.RequireSupport(target.File.Write(chunk) == nil)
		}
	}
}

func runMv(c *invocation) {
	c.visitTransfers(func(sourcePath, targetPath text.Text) {
		if target, err := c.Stat(targetPath.Data); err == nil {
			c.rejectConfirmation(target) // mv asks before it compares the types.
		}
		if _, ok := c.prepareTransfer(sourcePath, targetPath, true); !ok {
			return
		}
		if err := c.FileSystem.Rename(c.Directory, sourcePath, targetPath); errors.Is(err, syscall.EINVAL) {
			c.fail(1, "cannot move %s to a subdirectory of itself, %s", c.quoteName(sourcePath), c.quoteName(targetPath))
		} else if err != nil {
			// Between file systems, mv copies and reports the step that failed.
			c.RequireSupport(!errors.Is(err, os.ErrPermission) && !errors.Is(err, syscall.EROFS))
			c.failWithError(1, err, "cannot move %s to %s", c.quoteName(sourcePath), c.quoteName(targetPath))
		}
	})
}
