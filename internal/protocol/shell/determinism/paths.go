package determinism

import (
	"path"
	"slices"
	"strings"

	"mvdan.cc/sh/v3/syntax"

	"decoysplice/internal/protocol"
	"decoysplice/internal/protocol/shell"
)

// textPrograms take no path as an argument.
var textPrograms = strings.Fields("echo printf seq sleep factor tr")

// ListPaths returns the files that an SSH input names, with "/" for any that it computes.
func ListPaths(input protocol.Message) (paths []string) {
	if input.Kind == shell.KindSFTP {
		words := strings.Fields(input.Command)
		if len(words) > 2 && words[1] == "chmod" {
			return words[3:]
		}
		return words[min(len(words), 2):]
	}
	file := parseLine(input.Command)
	if file == nil {
		return []string{"/"}
	}
	line := lineEffects{line: input.Command}
	addPaths := func(words ...*syntax.Word) {
		for _, word := range words {
			switch text := quoteRemover.Replace(line.getSource(word, word)); {
			case hasExpansion(word.Parts) || strings.ContainsAny(text, "*?[{"):
				paths = append(paths, "/")
			case !strings.HasPrefix(text, "-") && text != "/dev/null":
				paths = append(paths, strings.Fields(text)...) // as in an SFTP command
			}
		}
	}
	syntax.Walk(file, func(node syntax.Node) bool {
		if redirect, ok := node.(*syntax.Redirect); ok && redirect.Op != syntax.DplOut {
			addPaths(redirect.Word)
		} else if call, ok := node.(*syntax.CallExpr); ok && len(call.Args) > 0 && !slices.Contains(textPrograms, path.Base(call.Args[0].Lit())) {
			addPaths(call.Args[1:]...)
		}
		return true
	})
	return paths
}
