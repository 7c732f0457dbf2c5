package llama

import (
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/cpu"

	"github.com/caldera-inference/tandem/internal/llama/llamacpp"
	"github.com/caldera-inference/tandem/internal/llama/vocabulary"
)

// outputVersion must be raised by any change to this package or those below it that
// can change a block, a token or a token's text.
const outputVersion = 3

// computeFingerprint hashes everything that determines blocks and tokens. The GGUF
// file has the weights, the vocabulary and the template.
func computeFingerprint(library *llamacpp.Library, config Config) (string, error) {
	hash := xxh3.New()
	// The C and Go math libraries select their exponential by these CPU features.
	fmt.Fprintln(hash, outputVersion, config.IsInexact, library.DescribePlatform(), runtime.GOARCH, cpu.X86.HasFMA, cpu.X86.HasAVX2)
	paths, err := library.ListFiles()
	if err != nil {
		return "", err
	}
	for _, path := range append(paths, config.ModelPath) {
		if err := copyFile(hash, path); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%016x", hash.Sum64()), nil
}

// hashVocabulary returns the part of engine.Info.Fingerprint before the colon.
func hashVocabulary(tokens *vocabulary.Vocabulary) string {
	hash := xxh3.New()
	for _, token := range tokens.Tokens {
		fmt.Fprintln(hash, len(token.Text), token.Text)
	}
	return fmt.Sprintf("llama-%016x", hash.Sum64())
}

func copyFile(destination io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(destination, file)
	return err
}
