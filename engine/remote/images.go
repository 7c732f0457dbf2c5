package remote

import (
	"slices"
	"sync"

	"github.com/caldera-inference/tandem/engine"
)

// imageTable holds the images that an engine process may read. It maps each pending render
// message and each *openSequence to its []engine.Image.
type imageTable struct{ owners sync.Map }

// addImages returns the value of the field images.
func (t *imageTable) addImages(owner any, images []engine.Image) (digests []string) {
	if len(images) > 0 {
		t.owners.Store(owner, images)
	}
	for _, image := range images {
		digests = append(digests, image.Digest.String())
	}
	return digests
}

func (t *imageTable) removeImages(owner any) { t.owners.Delete(owner) }

// answerRead returns the reply to a read_image message.
func (t *imageTable) answerRead(request *message) *message {
	reply := &message{Type: typeImage, Digest: request.Digest}
	var digest engine.ImageDigest
	if digest.UnmarshalText([]byte(request.Digest)) != nil {
		return reply
	}
	for _, value := range t.owners.Range {
		images := value.([]engine.Image)
		if index := slices.IndexFunc(images, func(image engine.Image) bool { return image.Digest == digest }); index >= 0 {
			reply.Data = images[index].Data
			break
		}
	}
	return reply
}

// imageReader is the engine's side. It asks for one image at a time, so that no other message waits
// for more than that. Only the goroutine that receives messages may use it.
type imageReader struct {
	connection *connection
	reads      []imageRead
}

type imageRead struct {
	digests []string
	images  []engine.Image
	finish  func([]engine.Image)
}

// readImages calls finish with those of the images with digests that the node still has.
func (r *imageReader) readImages(digests []string, finish func([]engine.Image)) {
	if len(digests) == 0 {
		finish(nil)
		return
	}
	r.reads = append(r.reads, imageRead{digests: digests, finish: finish})
	if len(r.reads) == 1 {
		r.requestNextImage()
	}
}

func (r *imageReader) requestNextImage() {
	r.connection.sendMessages(&message{Type: typeReadImage, Digest: r.reads[0].digests[0]})
}

func (r *imageReader) handleReply(m *message) {
	read, image := &r.reads[0], engine.Image{Data: m.Data}
	if len(m.Data) > 0 && image.Digest.UnmarshalText([]byte(m.Digest)) == nil {
		read.images = append(read.images, image)
	}
	if read.digests = read.digests[1:]; len(read.digests) == 0 {
		read.finish(read.images)
		r.reads = slices.Delete(r.reads, 0, 1)
	}
	if len(r.reads) > 0 {
		r.requestNextImage()
	}
}
