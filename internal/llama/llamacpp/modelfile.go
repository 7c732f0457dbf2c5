package llamacpp

import (
	"fmt"
	"os"
)

// modelFile detects writes to the GGUF file. llama.cpp maps it, so copying other
// weights over it would change the output under an unchanged fingerprint. Renaming
// another file to its path is harmless.
type modelFile struct {
	*os.File
	original os.FileInfo
}

func openModelFile(path string) (modelFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return modelFile{}, err
	}
	original, err := file.Stat()
	return modelFile{File: file, original: original}, err
}

func (m modelFile) checkUnmodified() error {
	current, err := m.Stat()
	if err != nil {
		return err
	}
	if !current.ModTime().Equal(m.original.ModTime()) {
		return fmt.Errorf("%s was modified while it was loaded", m.Name())
	}
	return nil
}
