package export

import (
	"html/template"

	"decoysplice/internal/analysis/index"
	"decoysplice/internal/analysis/sanitize"
	"decoysplice/internal/analysis/upload"
)

// visitPage is the content of a bundle's visit.json and index.html.
type visitPage struct {
	Sessions []index.Summary `json:"sessions"`
	Files    []upload.File   `json:"files,omitempty"`
	// Warnings names the members that lack records.
	Warnings []string `json:"warnings,omitempty"`
}

// visitTemplate links to no sample, which a browser could take for a page.
var visitTemplate = template.Must(template.New("").Funcs(template.FuncMap{"escape": sanitize.Escape}).Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>Visit</title>
<style>body { font: 14px sans-serif; margin: 24px } th, td { padding: 4px 16px 4px 0; text-align: left; vertical-align: top }</style>
<main>
<h1>Visit</h1>
<p>Times are UTC. <code>sha256sum --check ` + ManifestName + `</code> verifies this directory.</p>
{{range .Warnings}}<p><strong>Incomplete:</strong> {{escape .}}</p>{{end}}
<h2>Sessions</h2>
<table>
<tr><th>Transcript<th>Start<th>Protocol<th>Source<th>Target<th>User<th>Handoff<th>Commands<th>First command
{{range .Sessions}}<tr><td><a href="sessions/{{.ID}}/transcript.txt">{{.ID}}</a><td>{{.StartTime.Format "2006-01-02 15:04:05"}}<td>{{.Protocol}}<td>{{.Source}}<td>{{.Target}}
<td>{{escape (or .User .RejectedUser)}}<td>{{.Handoff}}<td>{{.CommandCount}}<td><code>{{escape .FirstCommand}}</code>
{{end}}</table>
{{if .Files}}<h2>Files</h2>
<p>They are the attacker's, and may be malware. The directory <code>files</code> has each under its SHA-256.</p>
<table>
<tr><th>Name<th>Method<th>Type<th>Bytes<th>SHA-256
{{range .Files}}<tr><td><code>{{escape .Name}}</code><td>{{.Method}}{{if .Partial}}, partial{{end}}<td>{{escape .Type}}<td>{{.Size}}<td><code>{{.SHA256}}</code>
{{end}}</table>{{end}}
</main>
</html>
`))
