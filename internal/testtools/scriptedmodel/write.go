package scriptedmodel

import (
	"encoding/binary"
	"encoding/json"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
)

const (
	hiddenSize = 128
	// The final norm multiplies a weight by the root of hiddenSize. Each preference is then e^22 times
	// as likely as the next, so the output does not depend on the seed.
	maxWeight, weightStep = 8, 2
)

type object = map[string]any

// Write creates the model's files in directory, which must exist.
func Write(directory string) error {
	vocabulary := listVocabulary()
	weights, err := encodeSafetensors(createTensors(vocabulary))
	if err != nil {
		return err
	}
	files := map[string][]byte{"model.safetensors": weights}
	for name, content := range map[string]object{
		"config.json": {
			"architectures": []string{"LlamaForCausalLM"}, "model_type": "llama", "dtype": "bfloat16",
			"vocab_size": len(vocabulary), "hidden_size": hiddenSize, "intermediate_size": hiddenSize,
			"num_hidden_layers": 1, "num_attention_heads": 2, "num_key_value_heads": 2,
			"max_position_embeddings": 1 << 17, "tie_word_embeddings": false,
			"bos_token_id": nil, "eos_token_id": slices.Index(vocabulary, endPiece),
		},
		"tokenizer.json":        createTokenizer(vocabulary),
		"tokenizer_config.json": {"tokenizer_class": "PreTrainedTokenizerFast", "eos_token": endPiece, "chat_template": chatTemplate},
	} {
		if files[name], err = json.Marshal(content); err != nil {
			return err
		}
	}
	for name, content := range files {
		if err := os.WriteFile(filepath.Join(directory, name), content, 0o600); err != nil {
			return err
		}
	}
	return nil
}

// listVocabulary returns the pieces in the order of their token IDs. The first 256 are the bytes.
func listVocabulary() []string {
	var vocabulary []string
	for value := range 256 {
		vocabulary = append(vocabulary, string([]byte{byte(value)}))
	}
	addedPieces := slices.Concat(controlPieces, tagPieces)
	for _, piece := range slices.Concat(listPaths()...) {
		if !slices.Contains(vocabulary, piece) && !slices.Contains(addedPieces, piece) {
			vocabulary = append(vocabulary, piece)
		}
	}
	return append(vocabulary, addedPieces...)
}

// createTokenizer returns a byte-level BPE without merges, so a prompt has one token for each byte or tag.
func createTokenizer(vocabulary []string) object {
	// The format spells each byte as a printable character.
	var alphabet [256]rune
	substitute := rune(256)
	for value := range rune(256) {
		alphabet[value] = value
		if value <= ' ' || (value >= 0x7f && value <= 0xa0) || value == 0xad {
			alphabet[value] = substitute
			substitute++
		}
	}
	ids, addedTokens := map[string]int{}, []object{}
	for id, piece := range vocabulary {
		if isControl := slices.Contains(controlPieces, piece); isControl || slices.Contains(tagPieces, piece) {
			addedTokens = append(addedTokens, object{
				"id": id, "content": piece, "special": isControl, "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
			})
			continue
		}
		var spelling []rune
		for _, value := range []byte(piece) {
			spelling = append(spelling, alphabet[value])
		}
		ids[string(spelling)] = id
	}
	byteLevel := object{"type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": true}
	return object{
		"version": "1.0", "added_tokens": addedTokens, "pre_tokenizer": byteLevel, "decoder": byteLevel,
		"model": object{"type": "BPE", "vocab": ids, "merges": []string{}},
	}
}

type tensor struct {
	shape  []int
	values []float32
}

func newMatrix(rowCount int) tensor {
	return tensor{[]int{rowCount, hiddenSize}, make([]float32, rowCount*hiddenSize)}
}

// createTensors gives each piece of the script its own dimension, which the head maps to its successors.
// Other pieces share dimension 0, which ends the turn. The layer adds nothing.
func createTensors(vocabulary []string) map[string]tensor {
	embedding, head := newMatrix(len(vocabulary)), newMatrix(len(vocabulary))
	head.values[slices.Index(vocabulary, endPiece)*hiddenSize] = maxWeight
	dimensions, successorCounts := map[string]int{}, map[string]int{}
	for _, path := range listPaths() {
		for index, piece := range path[:len(path)-1] {
			if dimensions[piece] == 0 {
				dimensions[piece] = len(dimensions) + 1
			}
			head.values[slices.Index(vocabulary, path[index+1])*hiddenSize+dimensions[piece]] = float32(maxWeight - weightStep*successorCounts[piece])
			successorCounts[piece]++
		}
	}
	if len(dimensions) >= hiddenSize {
		panic("the script has more pieces than hiddenSize")
	}
	for id, piece := range vocabulary {
		embedding.values[id*hiddenSize+dimensions[piece]] = 1
	}
	tensors := map[string]tensor{"model.embed_tokens": embedding, "lm_head": head}
	for _, name := range []string{"self_attn.q", "self_attn.k", "self_attn.v", "self_attn.o", "mlp.gate", "mlp.up", "mlp.down"} {
		tensors["model.layers.0."+name+"_proj"] = newMatrix(hiddenSize)
	}
	for _, name := range []string{"norm", "layers.0.input_layernorm", "layers.0.post_attention_layernorm"} {
		tensors["model."+name] = tensor{[]int{hiddenSize}, slices.Repeat([]float32{1}, hiddenSize)}
	}
	return tensors
}

func encodeSafetensors(tensors map[string]tensor) ([]byte, error) {
	header := object{}
	var data []byte
	for _, name := range slices.Sorted(maps.Keys(tensors)) {
		start := len(data)
		for _, value := range tensors[name].values {
			data = binary.LittleEndian.AppendUint32(data, math.Float32bits(value))
		}
		header[name+".weight"] = object{"dtype": "F32", "shape": tensors[name].shape, "data_offsets": []int{start, len(data)}}
	}
	encodedHeader, err := json.Marshal(header)
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(encodedHeader))), encodedHeader, data), err
}
