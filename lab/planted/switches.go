package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"slices"
	"strings"
)

// switchVariable holds the number of the bug that a test, and each program that it starts, turns on.
const switchVariable = "PLANTED_BUG"

// A switchboard compiles many bugs into one source file, so that one build serves them all. The function that a bug
// changes is copied with the bug in it, and the original begins by calling the copy if that bug is turned on:
//
//	func (e *engine) spend(id passID) { if planted17 { e.spendPlanted17(id); return }; ...
//
// The original's lines keep their numbers.
type switchboard struct {
	source string
	file   *ast.File
	calls  map[*ast.FuncDecl]string // what each function begins with
	copies strings.Builder
}

// An edit replaces the source between two positions.
type edit struct {
	from, to token.Pos
	text     string
}

func newSwitchboard(source string) (*switchboard, error) {
	file, err := parse(source)
	return &switchboard{source: source, file: file, calls: map[*ast.FuncDecl]string{}}, err
}

// parse returns a file whose positions are its offsets plus one.
func parse(source string) (*ast.File, error) {
	return parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
}

// add puts a bug behind a switch. It returns false if the bug changes anything but one function's body, such as a constant.
func (s *switchboard) add(b bug) (bool, error) {
	planted, err := b.plant(s.source)
	if err != nil {
		return false, err
	}
	changed, err := parse(planted)
	if err != nil || len(changed.Decls) != len(s.file.Decls) {
		return false, err
	}
	for _, declaration := range s.file.Decls {
		f, isFunc := declaration.(*ast.FuncDecl)
		if !isFunc || f.Body == nil {
			continue
		}
		before, after := s.source[:f.Body.Lbrace], s.source[f.Body.Rbrace-1:]
		if !strings.HasPrefix(planted, before) || !strings.HasSuffix(planted[len(before):], after) {
			continue
		}
		name := fmt.Sprintf("%sPlanted%d", f.Name.Name, b.number)
		s.calls[f] += fmt.Sprintf("if planted%d { %s }; ", b.number, forward(f, name))
		fmt.Fprintf(&s.copies, "\nvar planted%d = plantedos.Getenv(%q) == \"%[1]d\"\n", b.number, switchVariable)
		// The compiler's errors in the copy then name the bug.
		fmt.Fprintf(&s.copies, "\n//line %s:1\n", b.description)
		fmt.Fprintln(&s.copies, s.source[f.Pos()-1:f.Name.Pos()-1]+name+planted[f.Name.End()-1:len(planted)-len(after)+1])
		return true, nil
	}
	return false, nil
}

// String returns the source with the bugs that were added.
func (s *switchboard) String() string {
	if len(s.calls) == 0 {
		return s.source
	}
	edits := []edit{{s.file.Name.End(), s.file.Name.End(), `; import plantedos "os"`}}
	for f, calls := range s.calls {
		_, receiver := nameFields(f.Recv)
		_, parameters := nameFields(f.Type.Params)
		edits = slices.Concat(edits, receiver, parameters, []edit{{f.Body.Lbrace + 1, f.Body.Lbrace + 1, calls}})
	}
	slices.SortFunc(edits, func(a, b edit) int { return cmp.Compare(b.from, a.from) })
	source := s.source
	for _, e := range edits {
		source = source[:e.from-1] + e.text + source[e.to-1:]
	}
	return source + s.copies.String()
}

// forward returns statements that pass a call of f on to the function with another name.
func forward(f *ast.FuncDecl, name string) string {
	if receiver, _ := nameFields(f.Recv); receiver != nil {
		name = receiver[0] + "." + name
	}
	if types, _ := nameFields(f.Type.TypeParams); types != nil {
		name += "[" + strings.Join(types, ", ") + "]"
	}
	arguments, _ := nameFields(f.Type.Params)
	if fields := f.Type.Params.List; len(fields) > 0 {
		if _, variadic := fields[len(fields)-1].Type.(*ast.Ellipsis); variadic {
			arguments[len(arguments)-1] += "..."
		}
	}
	call := name + "(" + strings.Join(arguments, ", ") + ")"
	if f.Type.Results == nil {
		return call + "; return"
	}
	return "return " + call
}

// nameFields returns the names in a list of parameters, and the edits that give one to those that have none.
func nameFields(list *ast.FieldList) (names []string, edits []edit) {
	if list == nil {
		return nil, nil
	}
	for _, field := range list.List {
		if field.Names == nil {
			name := fmt.Sprint("unnamed", field.Pos())
			names = append(names, name)
			edits = append(edits, edit{field.Pos(), field.Pos(), name + " "})
		}
		for _, identifier := range field.Names {
			name := identifier.Name
			if name == "_" {
				name = fmt.Sprint("unnamed", identifier.Pos())
				edits = append(edits, edit{identifier.Pos(), identifier.End(), name})
			}
			names = append(names, name)
		}
	}
	return names, edits
}
