package backend

import (
	"errors"
	"net/http"

	"cloud.google.com/go/storage"
	"github.com/Azure/azure-sdk-for-go/sdk/storage/azblob/bloberror"
	"github.com/aws/smithy-go"
	"gocloud.dev/blob/azureblob"
	"gocloud.dev/blob/gcsblob"
	"gocloud.dev/blob/s3blob"
	"google.golang.org/api/googleapi"

	"github.com/caldera-inference/tandem/internal/store/objectstore"
)

// An errorClassifier returns objectstore.ErrNotFound or objectstore.ErrExists if err proves that, and otherwise err.
//
// The codes of package gcerrors prove neither. Its NotFound includes a missing bucket and, for Azure, a failed DNS
// lookup. Its FailedPrecondition includes S3's 409, which a write gets while another is in progress that may yet fail.
type errorClassifier func(err error) error

var errorClassifiers = map[string]errorClassifier{
	s3blob.Scheme:    classifyS3Error,
	gcsblob.Scheme:   classifyGCSError,
	azureblob.Scheme: classifyAzureError,
}

func classifyS3Error(err error) error {
	if apiError, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		switch apiError.ErrorCode() {
		case "NoSuchKey", "NotFound": // The second answers the HEAD that precedes a delete.
			return objectstore.ErrNotFound
		case "PreconditionFailed":
			return objectstore.ErrExists
		}
	}
	return err
}

// isConcurrentWrite reports S3's 409, after which AWS asks for a retry that its SDK does not make.
func isConcurrentWrite(err error) bool {
	apiError, isAPIError := errors.AsType[smithy.APIError](err)
	return isAPIError && apiError.ErrorCode() == "ConditionalRequestConflict"
}

func classifyGCSError(err error) error {
	if errors.Is(err, storage.ErrObjectNotExist) {
		return objectstore.ErrNotFound
	}
	if apiError, isAPIError := errors.AsType[*googleapi.Error](err); isAPIError && apiError.Code == http.StatusPreconditionFailed {
		return objectstore.ErrExists
	}
	return err
}

func classifyAzureError(err error) error {
	switch {
	case bloberror.HasCode(err, bloberror.BlobNotFound):
		return objectstore.ErrNotFound
	case bloberror.HasCode(err, bloberror.BlobAlreadyExists, bloberror.ConditionNotMet):
		return objectstore.ErrExists
	}
	return err
}
