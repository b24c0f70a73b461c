package verify

import (
	"cmp"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"decoysplice/internal/base/memo"
	"decoysplice/internal/base/yamlfile"
	"decoysplice/internal/protocol"
)

const fieldFileVersion = 1

//go:embed fields/*.yaml
var embeddedFiles embed.FS

// fieldFile is the format of a field file. docs/verification.md describes it.
type fieldFile struct {
	Version int `yaml:"version"`
	// Protocol names the protocol of Rules. Types are shared by all protocols.
	Protocol    string                     `yaml:"protocol"`
	Types       map[string]typeDeclaration `yaml:"types"`
	Definitions map[string]string          `yaml:"definitions"`
	Rules       []ruleDeclaration          `yaml:"rules"`
}

type ruleDeclaration struct {
	Keywords        []string          `yaml:"keywords"`
	Command         string            `yaml:"command"`
	Except          string            `yaml:"except"`
	ExceptVariables string            `yaml:"except_variables"`
	Value           string            `yaml:"value"`
	Type            string            `yaml:"type"`
	Fields          []string          `yaml:"fields"`
	References      []string          `yaml:"references"`
	Input           []string          `yaml:"input"`
	UnorderedRows   string            `yaml:"unordered_rows"`
	UnorderedLines  bool              `yaml:"unordered_lines"`
	AutoWidth       bool              `yaml:"auto_width"`
	RightAligned    bool              `yaml:"right_aligned"`
	Transient       bool              `yaml:"transient"`
	StoresStdin     bool              `yaml:"stores_stdin"`
	Stores          map[string]string `yaml:"stores"`
}

// sourceFile is a decoded field file with its text, for locating errors.
type sourceFile struct {
	fieldFile
	name string
	data []byte
}

// Catalog holds the field types and rules of all protocols. It is immutable.
type Catalog struct {
	types map[string]*fieldType
	rules map[string]protocolRules
}

// LoadCatalog returns the built-in declarations together with those of the
// field files at the paths extraFiles.
func LoadCatalog(extraFiles ...string) (*Catalog, error) { return ReadCatalog(os.ReadFile, extraFiles) }

// ReadCatalog is LoadCatalog for files that readFile provides.
func ReadCatalog(readFile func(path string) ([]byte, error), extraFiles []string) (*Catalog, error) {
	embeddedNames, err := fs.Glob(embeddedFiles, "fields/*.yaml")
	if err != nil {
		return nil, err
	}
	builtIn, err := readFieldFiles(embeddedFiles.ReadFile, embeddedNames)
	if err != nil {
		return nil, err
	}
	extra, err := readFieldFiles(readFile, extraFiles)
	if err != nil {
		return nil, err
	}
	catalog := &Catalog{types: map[string]*fieldType{}, rules: map[string]protocolRules{}}
	// A rule may use a type of any file, so all types come first.
	for _, add := range []func(sourceFile) error{catalog.addTypes, catalog.addRules} {
		for _, file := range slices.Concat(builtIn, extra) {
			if err := add(file); err != nil {
				return nil, err
			}
		}
	}
	return catalog, nil
}

// NewVerifier returns a verifier for one decoy leg. A protocol with no rules is
// compared exactly, apart from reported Fields.
func (c *Catalog) NewVerifier(protocolName string, codec protocol.Codec) *Verifier {
	return &Verifier{catalog: c, protocolName: protocolName, rules: c.rules[protocolName], types: c.types, codec: codec}
}

func readFieldFiles(readFile func(string) ([]byte, error), names []string) ([]sourceFile, error) {
	files := make([]sourceFile, len(names))
	for index, name := range names {
		data, err := readFile(name)
		if err != nil {
			return nil, fmt.Errorf("read field file: %w", err)
		}
		file := sourceFile{name: name, data: data}
		if err := yamlfile.Decode(name, data, &file.fieldFile); err != nil {
			return nil, err
		}
		if file.Version != fieldFileVersion {
			return nil, yamlfile.Locate(name, data).At("version").Errorf("%d is not supported, expected %d", file.Version, fieldFileVersion)
		}
		files[index] = file
	}
	return files, nil
}

func (c *Catalog) addTypes(file sourceFile) error {
	for _, name := range slices.Sorted(maps.Keys(file.Types)) {
		compiled, err := compileType(name, file.Types[name])
		if c.types[name] != nil {
			err = errors.New("the type is already declared")
		}
		if err != nil {
			return yamlfile.Locate(file.name, file.data).At("types", name).Errorf("%v", err)
		}
		c.types[name] = compiled
	}
	return nil
}

func (c *Catalog) addRules(file sourceFile) error {
	if len(file.Rules) > 0 && file.Protocol == "" {
		return yamlfile.Locate(file.name, file.data).At("rules").Errorf("a file with rules needs the key protocol")
	}
	for index, declaration := range file.Rules {
		compiled, err := compileRule(declaration, file.Definitions, c.types)
		if err != nil {
			return yamlfile.Locate(file.name, file.data).At("rules", index).Errorf("%v", err)
		}
		rules := c.rules[file.Protocol]
		if compiled.isUnconditional() {
			rules.unconditional = append(rules.unconditional, compiled)
		} else {
			rules.conditional, rules.selections = append(rules.conditional, compiled), &memo.Table[ruleSet]{}
		}
		c.rules[file.Protocol] = rules
	}
	return nil
}

func compileRule(declaration ruleDeclaration, definitions map[string]string, types map[string]*fieldType) (*rule, error) {
	compiled := &rule{
		valueName:      cmp.Or(declaration.Value, protocol.ValueText),
		valueType:      types[declaration.Type],
		unorderedLines: declaration.UnorderedLines,
		autoWidth:      declaration.AutoWidth,
		rightAligned:   declaration.RightAligned,
		transient:      declaration.Transient,
		storesStdin:    declaration.StoresStdin,
		storedTypes:    map[*fieldType]*fieldType{},
	}
	if declaration.Type != "" && compiled.valueType == nil {
		return nil, fmt.Errorf("type %q is not declared", declaration.Type)
	}
	for clock, identifier := range declaration.Stores {
		if types[clock] == nil || types[clock].Check != checkClock || types[identifier] == nil || types[identifier].Check != checkIdentifier {
			return nil, fmt.Errorf("stores maps %q to %q, expected a clock type and an identifier type", clock, identifier)
		}
		compiled.storedTypes[types[clock]], types[identifier].isStoredClock = types[identifier], true
	}
	compiled.hasIdentifier = compiled.valueType != nil && compiled.valueType.isIdentifier()
	for _, keyword := range declaration.Keywords {
		if keyword == "" {
			return nil, errors.New("keywords has an empty element")
		}
		compiled.keywords = append(compiled.keywords, strings.ToLower(keyword))
	}
	var errs []error
	compileOptional := func(source string) *regexp.Regexp {
		if source == "" {
			return nil
		}
		expression, err := regexp.Compile(expandDefinitions(source, definitions))
		errs = append(errs, err)
		return expression
	}
	addPatterns := func(role patternRole, sources []string) {
		for _, source := range sources {
			linePattern, err := compilePattern(expandDefinitions(source, definitions), role, types)
			if err != nil {
				errs = append(errs, err)
				continue
			}
			compiled.patterns = append(compiled.patterns, linePattern)
			for _, group := range linePattern.groups {
				compiled.hasIdentifier = compiled.hasIdentifier || role == roleField && group.valueType.isIdentifier()
			}
		}
	}
	compiled.command = compileOptional(declaration.Command)
	compiled.except = compileOptional(declaration.Except)
	compiled.exceptVariables = compileOptional(declaration.ExceptVariables)
	compiled.unorderedRows = compileOptional(declaration.UnorderedRows)
	addPatterns(roleField, declaration.Fields)
	addPatterns(roleReference, declaration.References)
	addPatterns(roleInput, declaration.Input)
	return compiled, errors.Join(errs...)
}

func expandDefinitions(source string, definitions map[string]string) string {
	return placeholder.ReplaceAllStringFunc(source, func(text string) string {
		if definition, ok := definitions[strings.Trim(text, "{}")]; ok {
			return "(?:" + definition + ")"
		}
		return text
	})
}
