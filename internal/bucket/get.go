package bucket

import (
	"context"
	"io"

	"github.com/minio/minio-go/v7"
)

// Get reads a whole object.
func (b *Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(io.LimitReader(body, maxSinglePutBytes))
}
