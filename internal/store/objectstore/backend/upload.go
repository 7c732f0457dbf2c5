package backend

import (
	"math"

	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"gocloud.dev/blob"
)

// newWriterOptions makes each SDK send an object of size bytes in one request. The parts of an interrupted upload would
// keep its text where no listing shows it, and a member that is killed cannot abort the upload.
func (c *cloudBucket) newWriterOptions(size int, ifAbsent bool) *blob.WriterOptions {
	return &blob.WriterOptions{
		ContentType: "application/octet-stream", IfNotExist: ifAbsent,
		BufferSize: size + 1, // GCS and Azure split what fills their buffer.
		BeforeWrite: func(convert func(any) bool) error {
			var client *s3.Client
			var manager *transfermanager.Client
			if c.bucket.As(&client) && convert(&manager) { // No option of gocloud.dev reaches the threshold.
				*manager = *transfermanager.New(client, func(options *transfermanager.Options) {
					options.MultipartUploadThreshold = math.MaxInt64
					options.RequestChecksumCalculation = client.Options().RequestChecksumCalculation
				})
			}
			return nil
		},
	}
}
