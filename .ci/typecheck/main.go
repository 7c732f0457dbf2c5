// Command typecheck reports type errors in the packages that "go list -deps -json"
// has written to its standard input. It skips the function bodies of dependencies
// and generates no code, so it checks another platform far faster than "go build".
package main

import (
	"encoding/json"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"log"
	"os"
	"path/filepath"
)

type listedPackage struct {
	ImportPath, Dir string
	GoFiles         []string
	ImportMap       map[string]string
	DepOnly         bool
}

var checkedPackages = map[string]*types.Package{"unsafe": types.Unsafe}

// Import implements types.Importer. The list has each package after its imports.
func (p *listedPackage) Import(path string) (*types.Package, error) {
	if vendoredPath, isVendored := p.ImportMap[path]; isVendored {
		path = vendoredPath
	}
	return checkedPackages[path], nil
}

func (p *listedPackage) checkTypes(fileSet *token.FileSet) (*types.Package, error) {
	var files []*ast.File
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(fileSet, filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	config := types.Config{Importer: p, IgnoreFuncBodies: p.DepOnly}
	return config.Check(p.ImportPath, fileSet, files, nil)
}

func main() {
	fileSet := token.NewFileSet()
	for decoder := json.NewDecoder(os.Stdin); decoder.More(); {
		var listed listedPackage
		err := decoder.Decode(&listed)
		if err == nil && checkedPackages[listed.ImportPath] == nil {
			checkedPackages[listed.ImportPath], err = listed.checkTypes(fileSet)
		}
		if err != nil {
			log.Fatal(err)
		}
	}
}
